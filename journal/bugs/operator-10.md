# operator-10: `choose-chain` dropped a removal, or removed a namesake

- **Found by:** A model tester.
- **Symptom:** A stolen key stayed a writer after the merge.
- **Cause:** A removal names a member. The lost chain's names at the start of a pruned bundle were guessed from the
  chosen chain.
- **Fix:** A hub records the members at the end of each merged prefix, and a later bundle continues from there.
  Membership changes in a bundle that continues neither such a prefix nor the shared history are refused. An admin's
  unconfirmed removal now takes effect too, and the removal of the last admin is refused instead of skipped.
- **Test:** `a_merge_keeps_readmissions_and_the_removal_in_a_pruned_bundle`, and the tests of `kumo_order::recovery`.
- **Cost:** Bundles that depend on each other must be merged on one hub.
- **Rejected:** Searching the chosen chain for the name. An unmerged checkpoint may have given it to another key.
