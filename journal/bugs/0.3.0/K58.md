# K58: A node without the preview's hidden rows refuses reads (T6)

- **Found by:** A model, by reading the records of release 0.3.0.
- **State:** Open after one attempt. T6's tests were not written.
- **The two executions:** Release 0.1.0 applied a resolve in one execution, and the preview in the other. The histories are equal, and a later count is rejected in the first and applied in the second.
- **Failed attempt:** A view that stops for the rows published its state before rules 2, as one does before unsupported rules, and readiness accepted that shorter view. The expected-failure test then passed, and
  the device saved writes. But a write that it had saved before the import was a 404, and it showed 9 kits where the hub had 1. The unconfirmed entries are ordered after the whole chain, so a view of a prefix
  omits them. That is worse than the 503. Giving up the later checkpoints, as in [K57](K57.md), would keep those writes, but was not tried: the bundle would then never reach the node's neighbours.
- **Not tried:** Rows that no missing tombstone affects could be served. Release 0.2.0 did that with 1,650 lines, which [had three bugs of their own](../../ledger/legacy-rows.md) and were deleted.
- **Test:** `known_issue_an_offline_device_without_the_legacy_rows_refuses_reads`
