# operator-12: `choose-chain` dropped a readmission

- **Found by:** A model tester.
- **Symptom:** A writer of both chains ended removed.
- **Cause:** A merged removal counted as one of the chosen chain.
- **Fix:** A readmission reverts a removal that is in the shared history or in a merge's checkpoint. The chosen chain's
  own removals stay.
- **Test:** `a_merge_keeps_readmissions_and_the_removal_in_a_pruned_bundle` and
  `a_readmission_reverts_a_merged_removal_but_not_one_of_the_chosen_chain`.
- **Cost:** A new operator request. An older leader ignores it, so the command ends with `recovery_pending` until that
  hub is upgraded.
