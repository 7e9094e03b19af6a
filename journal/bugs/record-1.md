# record-1: a rolling upgrade splits the confirmed view

- **Found by** a model tester: after an upgrade from 0.1.0, hubs with one `order_hash` had different `view_hash` values, and one
  confirmed count was applied on some and rejected on others. No status had a problem.
- **Cause.** 0dcaae3 wrote a tombstone for `conflict.resolve` under rules version 1 too; 0.1.0 wrote none. The one pinned history of
  version 1 had no `conflict.resolve`.
- **Fix.** The tombstone needs version 2. `tests/ledger/frozen.rs` pins the recorded bytes, outcomes and view hashes of histories with every
  operation type, as the code of 25c4fd6 and 0dcaae3 computes them (for 25c4fd6, without the field `Writer::rules_version`). With 5,000
  seeds instead of 200, run once, this tombstone was the only difference.
- **Detection.** Hubs exchange their confirmed digests at most every 2 s, and list a difference in `problems`.
- **Repair,** with its tests, costs, limits and failed attempts: [legacy rows](../ledger/legacy-rows.md).
