# uplinks-3: two hubs behind proxies stay unlinked after a rolling upgrade (open)

- **Found by** a model tester, on real processes: 7 of 12 runs, and 0 of 5 without proxies.
- **Symptom:** every node has `configured_peers_only`. Three hubs are upgraded, and a fourth is added meanwhile. Two hubs
  then stay unlinked, and `kumo rules upgrade` is refused. Confirmation continues.
- **Cause:** not established. The tester's guess is that `Purpose::Mesh` dials only addresses known to be hubs, and that
  nothing probes the others once there is a quorum. The test's proxy has not been ruled out.
- **No fix was tried,** for lack of time. There is no deterministic test.
