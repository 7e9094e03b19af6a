# tombstones-5: a repaired device does not regain the oldest part of its recent history

- **Found by** a model tester. It answered `pruned` for entries that were 93,000 to 99,000 from the end.
- **Cause.** The scan for missing outcomes skipped the whole checkpoint that contains the boundary.
- **Fix.** It orders that checkpoint, and starts at the boundary. Including the whole checkpoint would fetch outcomes again after each
  pruning.
- **Tests.** `a_repaired_device_regains_recent_history_that_starts_within_a_checkpoint`.
- **Cost.** Each scan on a device reads one checkpoint.
