# record-2: Hubs without a majority reported a quorum

- **Found by:** A model tester.
- **Symptom:** The report lasted 20 to 100 s with a hub behind a congested uplink.
- **Cause:** Delayed distances circulated in the mesh until they reached 12.
- **Fix:** A hub routes through another hub that has no majority itself only once its distance has been constant for 15
  s. On real processes the false report then ended within 11 s.
- **Test:** kumo-sync: `a_confirmer_takes_no_quorum_from_reports_that_circulate_in_the_mesh`.
- **Cost:** A hub with only such a route reports its quorum 15 s later.
