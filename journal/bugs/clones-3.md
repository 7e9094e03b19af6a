# clones-3: a lagging device ends a restored device's wait

- **Found by** a model tester, on real processes.
- **Symptom:** a restored tablet repeated its own confirmed issue of the last pallet. It had met a lagging tablet before
  its hub, whose round trip took 0.6 s.
- **Cause:** the checkpoint count of the first ready peer ended the search for peers.
- **Fix:** during the 5 s of that search, reports count only once a ready hub is linked.
- **Test:** `a_lagging_device_does_not_end_the_peer_search_of_a_restored_node`.
- **Cost:** a damaged or restored node that is linked only to devices answers `catching_up` for at least 5 s.
- **Not covered:** a hub that takes more than 5 s to link, or that lags itself. A device must work offline, and cannot
  tell a slow hub from an absent one. See [K15](k15.md), and
  `known_issue_a_restored_device_that_reaches_no_hub_writes_on_its_old_data`.
