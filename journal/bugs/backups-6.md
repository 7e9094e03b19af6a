# backups-6: `choose-chain` ordered a write before an entry that it had seen

- **Found by:** A model tester.
- **Symptom:** An issue preceded its receipt of stock, which a later bundle of the command had.
- **Cause:** Each bundle's unconfirmed entries were merged before the next bundle's checkpoints.
- **Fix:** A command with several bundles first merges the checkpoints of all, and then their unconfirmed entries.
  **Still open** if the bundles are merged by separate commands or requests. Refusing such a write would block it for
  good if no node has those checkpoints.
- **Test:** `a_write_is_merged_after_the_checkpoints_of_a_later_bundle`, and for the open case
  `known_issue_an_earlier_merge_orders_a_write_before_the_checkpoint_that_its_bundle_lacks`.
- **Cost:** See backups-4.
