# Finding peers after an address change or a LAN outage

`scripts/test-discovery.sh` has both cases. Release 0.1.0 fails each.

## The `--listen` IP is replaced

Dialing from the missing IP failed forever. Dialing from any IP repairs only outbound links: nobody can dial the node, and mDNS still
announces the old IP. A wildcard listener would expose the node on networks that the operator excluded. So the listener, the announcement and
the gossiped address move to an IP that is new on the same interface. The node connected again after 2 s; 0.1.0 had not after 60 s.
A start with a missing IP still fails with an error, because no interface is known then.

## A node starts during an outage

The mDNS library doubles its query interval up to an hour, and an outage beyond the node's own interface causes no event. Restarting the
search only while the node has no link would miss two halves of a LAN that each have links. So it always restarts, every 15 s, which costs four
multicast queries. After an outage of 70 s, the node had its peer's data in 5 s; 0.1.0 had not after 30 s.
