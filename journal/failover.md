# Silent uplinks, and failover in a merge

## A wrong status

A QUIC link in a transfer stayed open for 12 s to outlast an outage, and its site claimed a quorum meanwhile. Closing sooner loses the connection
and the codec's model in each outage of a link that is down 8 s at a time. So the link has a state between overdue and closed. A silent link is no route
to a majority, and the last choice as a source. With that, the connection can wait 30 s.

In the topology, the link stays upstream with the worst minority's group. Dropping the route would rebuild the site's tree around its smallest key in each outage.

On real processes the first version took 7 s from the second outage on, because a pong that had waited out the outage raised the measured delay. The
limit is now QUIC's own round trip, and the link is silent about 3 s after the cut.

## Time added by a power loss

Three hubs, six camps and a truck of four devices, with `--packets` and 1% loss. The plain merge takes 26.7 to 27.3 s.

| Build | Truck's hub | Leader | Truck's relay |
| --- | --- | --- | --- |
| With silent links (one run, against 28.4 s) | 3.0 | | 4.3 |
| Overdue from the oldest unacknowledged packet; no delay before the dial; the new hub is used before its status; LAN pings every 250 ms in a transfer | 3.2, 2.5, 1.8 | -0.5, -0.5, 2.0 (also the truck's hub) | 4.7, 4.8, 4.5 |

Those four changes went in together. The relay's time is 2.25 s of timeout, 0.8 s for the next handshake, and about 110 kB that are sent again or coded by a new model.
With 30 devices, in one run on saturated cores, the last confirmation came 5.9 s later. In another, about ten devices had started a handshake before they found each other.

**A standby did not help.** The relay named one device that dialed a hub once the relay was 0.5 s late. The next uplink was then ready after 1.5 s instead of 3.1,
but the added times were 6.5, 3.4 and 4.8 s. In the worst run, another device still announced the dead relay's route, whose smaller key made the standby give its new uplink up.
Ignoring routes through an overdue node might fix that. But devices also found a healthy, busy relay overdue, so the standby was removed.

A shorter LAN timeout was not tried: an overloaded machine or a Wi-Fi stall would then replace healthy relays.
