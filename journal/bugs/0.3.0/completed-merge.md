# A device refused writes again, weeks after a chain merge

- **Found by:** A model, by reading. It was reproduced in a unit test, and not on real processes.
- **Cause:** The record of unmerged log ends stays while its `unmerged-*` bundle does. After a restart, a log that the device had forgotten counted as unmerged.
- **Fix:** The node stores the checkpoint count and term at which it saw those ends confirmed. A forgotten log counts as merged on a chain that extends this position.
- **Cost:** One file, `completed-merge-1.json`.
- **Limit:** A device that never ran between the merge and the retirement of those logs has no such record. It needs `acknowledge-loss --unmerged-writes`.
- **Test:** `a_completed_merge_blocks_no_write_after_its_logs_are_forgotten`, which fails without the fix.
