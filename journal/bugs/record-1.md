# record-1: a rolling upgrade splits the confirmed view

- **Found by** a model tester: after an upgrade from 0.1.0, hubs with one `order_hash` had different `view_hash` values, and one
  confirmed count was applied on some and rejected on others. No status had a problem.
- **Cause.** 0dcaae3 wrote a tombstone for `conflict.resolve` under rules version 1 too; 0.1.0 wrote none. The one pinned history of
  version 1 had no `conflict.resolve`.
- **Fix.** The tombstone needs version 2. `tests/ledger/frozen.rs` pins the recorded bytes, outcomes and view hashes of histories with every
  operation type, as the code of 25c4fd6 and 0dcaae3 computes them (for 25c4fd6, without the field `Writer::rules_version`). With 5,000
  seeds instead of 200, run once, this tombstone was the only difference.
- **Repair.** Every view becomes the newest certified snapshot plus the later entries under the fixed rules. A node of a database that began at
  version 1 rebuilds its view once if it has any tombstone, after checking that the history for it is readable. A replay that passes the stored
  snapshot is now compared with it too, so a certified tombstone comes back instead of splitting the views again. Spilled overlays of 0dcaae3 are discarded.
- **Detection.** Hubs exchange their confirmed digests at most every 2 s, and list a difference in `problems`.
- **Tests.** `frozen.rs`; the two tombstone tests of `rules_upgrade.rs`, on data that 0dcaae3 wrote; the simulator's
  `confirmers_whose_views_differ_report_it_without_a_snapshot`.
- **Cost.** One replay from the last snapshot, during which the old view is served. Where an uncertified tombstone of version 1 had decided a
  flag or an outcome, the rebuild changes it, even if all nodes agreed: one of the two releases' results has to go. The node logs that it rebuilds, but does not list
  the changed outcomes.
- **Rejected.** Rebuilding every old view, marked by a new store format: it also replays the views of 0.1.0, which are right. Keeping the tombstone as the
  rule: it changes every history of 0.1.0 with a resolve.
