# backups-4: `choose-chain` voided a confirmed membership change

- **Found by:** A model tester, on real processes.
- **Symptom:** A confirmed enrolment or demotion had no effect if an earlier bundle had it unconfirmed.
- **Cause:** An unconfirmed change other than a removal is confirmed with no effect, and only new entries got effects.
- **Fix:** A command with several bundles first merges the checkpoints of all. A later command finds each change whose
  entry has no effect on the chosen chain, and applies it as a deferred effect. That has the complement of the entry's
  index: with the same id, a view that applies both checkpoints in one batch would compute another outcome.
- **Test:** `a_write_is_merged_after_the_checkpoints_of_a_later_bundle` and
  `a_confirmed_enrolment_takes_effect_once_after_an_earlier_merge_had_it_unconfirmed`.
- **Cost:** The checkpoints are uploaded twice. The entry's receipt stays `invalid_change`. A deferred effect needs a
  leader of this release.
