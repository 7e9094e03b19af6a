# network-10: In a large fleet, two sites had no address of each other

- **Found by:** A model tester.
- **Symptom:** With 100 members and no hub, they never linked.
- **Cause:** Every node got the addresses of the same 48 members.
- **Fix:** All other records follow, 32 per 10 s and link, unless a second digest shows that the peer has them.
- **Test:** kumo-transport `loopback`: `device_of_a_large_fleet_learns_the_address_of_any_other_site`.
- **Cost:** With 1,200 members, an estimated 150 KB over 6 minutes in each direction of a new link whose digests differ,
  and an address file of that size. A search has more addresses to probe.
