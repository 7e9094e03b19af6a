# backups-4: `choose-chain` voided a confirmed membership change

- **Found by:** A model tester.
- **Symptom:** A confirmed enrolment or demotion had no effect if an earlier bundle had it unconfirmed.
- **Cause:** An unconfirmed change other than a removal is confirmed with no effect, and only new entries get effects.
- **Fix:** A command with several bundles first merges the checkpoints of all, and then their unconfirmed entries.
  **Still open** if the bundles are merged by separate commands or requests. A fix needs a marker that applies the
  change later; there was no time to try it.
- **Test:** `a_write_is_merged_after_the_checkpoints_of_a_later_bundle` covers the two passes, and
  `known_issue_an_earlier_merge_of_an_unconfirmed_enrolment_voids_it` the open case.
- **Cost:** The checkpoints are uploaded and verified twice.
