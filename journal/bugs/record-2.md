# record-2: Hubs without a majority reported a quorum

- **Found by:** A model tester.
- **Symptom:** The report lasted 20 to 100 s with a hub behind a congested uplink.
- **Cause:** Delayed distances circulated in the mesh until they reached 12.
- **Fix:** A hub routes through another hub that has no majority itself only once its distance has been constant for 15
  s. On real processes the false report then ended within 11 s.
- **Test:** kumo-sync: `a_confirmer_takes_no_quorum_from_reports_that_circulate_in_the_mesh`.
- **Cost:** A hub with only such a route reports its quorum 15 s later.

## Second cause

- **Found by:** A model tester. Four cut-off hubs of 12 and their camps reported a quorum for up to 29 s.
- **Cause:** The report lasted for the election timeout, which short leaderships double up to 24 s. A leader without a
  majority also sends heartbeats for that long, and its followers took each as evidence. The first guess, another routing
  loop, was wrong: in the simulator a 3 s queue alone gave 5 to 7.5 s, and six earlier elections gave 24 to over 40 s.
- **Fix:** A hub reports a quorum of its own only for 3 s after its last evidence. A follower also needs its leader to
  report one. Elections keep their timeouts. The same cases now end within 5 to 8.75 s. The tester's run on real processes
  had no script, and was not repeated.
- **Test:** kumo-sim `scenarios`: `a_minority_reports_no_quorum_whatever_its_election_timeouts`.
- **Cost:** Nodes report no quorum, and share unconfirmed entries, while a leader is silent for over 3 s.
- **Limit:** A hub on an earlier release still reports a quorum for its whole timeout, and its peers repeat that. Its stale
  report has the same bytes as a true one, and ignoring both would cut off every node whose only route is such a hub.
  `known_issue_a_confirmer_repeats_the_stale_quorum_report_of_an_earlier_release` replays those reports.

The cases with an old program are closed: it [no longer connects](../merge/link-protocol-3.md), which `scripts/check_upgrade.py` checks.
