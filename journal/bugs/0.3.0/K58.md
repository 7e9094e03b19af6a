# K58: A node without the preview's hidden rows refuses reads (T6)

- **Found by:** A model, by reading the records of release 0.3.0.
- **State:** Open, and not attempted. T6's tests were not written.
- **The two executions:** Release 0.1.0 applied a resolve in one execution, and the preview in the other. The histories are equal, and a later count is rejected in the first and applied in the second.
- **What was considered:** Rows that no missing tombstone affects could be served. Release 0.2.0 did that with 1,650 lines, which [had three bugs of their own](../../legacy-rows.md) and were deleted.
- **Test:** `known_issue_an_offline_device_without_the_legacy_rows_refuses_reads`
