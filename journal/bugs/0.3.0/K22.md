# K22, D21: a device blamed its uplink while the hubs had no majority

- **Found by:** the simulator, on release 0.3.0. A model traced the seeds on that release.
- **How it showed:** "check the site's uplink" on a device whose linked peer showed a hub's report.
- **Causes:** there were two, and the suspected commit 7f4bc564 was neither.
  - Seeds 423064220 and 1423048142: the device always asked its upstream peer first, also after that had failed, so it never asked the lateral
    peer that had the uplink. A relay forwarded the requests of others into the same dead end.
  - Seeds 422016018 and 423043059, without a plan: the report arrived, but from a hub that the lagging device's chain did not name. The status
    dropped it for lack of a name.
- **Fix:** the device asks each peer in turn, also when a request stays unanswered. A relay without a known route forwards through the link that
  last answered. A hub without a name is shown by its key. With these changes, all four seeds pass on release 0.3.0.
- **Cost:** none.
- **Tests:** `a_hubs_report_reaches_a_device_whose_upstream_peer_has_no_uplink` and
  `a_lagging_device_shows_the_report_of_a_hub_that_its_chain_does_not_name`, in `crates/kumo-sim/tests/scenarios/diagnosis.rs`. Both failed first.
