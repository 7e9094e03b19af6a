# backups-6: `choose-chain` ordered a write before an entry that it had seen

- **Found by:** A model tester, on real processes.
- **Symptom:** An issue preceded its receipt of stock, which a later bundle had.
- **Cause:** A bundle's unconfirmed entries were merged whatever they followed.
- **Fix:** A command with several bundles first merges the checkpoints of all. If an unconfirmed entry still follows an
  unmerged checkpoint or entry, the bundle's unconfirmed entries are withheld with a warning, and `follow` refuses. For
  an `unmerged-*` bundle, whose node is replaced already, the command fails.
- **Test:** `a_write_is_refused_until_the_checkpoint_that_its_bundle_lacks_is_merged` and
  `a_write_that_follows_a_missing_entry_is_merged_only_if_that_is_allowed`.
- **Cost:** If no node has the missing data, the operator must pass `--allow-missing`. Two abandoned chains that fork at
  the same index are not told apart.
