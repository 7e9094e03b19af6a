# uplinks-3: two hubs behind proxies stay unlinked after a rolling upgrade

- **Found by** a model tester, on real processes: 7 of 12 runs, and 0 of 5 without proxies.
- **Symptom:** every node has `configured_peers_only`. Three hubs are upgraded, and a fourth is added meanwhile. Two hubs
  then stay unlinked, and `kumo rules upgrade` is refused. Confirmation continues.
- **Cause:** the mesh dials only addresses that are known or assumed to be hubs. Probes identify the others, but stopped once
  the hub had a majority. Two restarted hubs that each got one from the other hubs never dialed each other. The proxy only keeps
  them from learning addresses.
- **Fix:** a hub that lacks the address of an unlinked hub probes every address whose key it does not know.
- **Test:** `hubs_that_get_a_majority_by_inbound_links_find_each_other`.
- **Cost:** while such a hub is down, the others keep probing the addresses that do not answer, as they do without a quorum.
