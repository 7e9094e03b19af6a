# record-1: a rolling upgrade splits the confirmed view

- **Found by** a model tester: after an upgrade from 0.1.0, hubs with one `order_hash` had different `view_hash` values, and one
  confirmed count was applied on some and rejected on others. No status had a problem.
- **Cause.** 0dcaae3 wrote a tombstone for `conflict.resolve` under rules version 1 too; 0.1.0 wrote none. The one pinned history of
  version 1 had no `conflict.resolve`.
- **Fix.** The tombstone needs version 2. `tests/ledger/frozen.rs` pins the recorded bytes, outcomes and view hashes of histories with every
  operation type, as the code of 25c4fd6 and 0dcaae3 computes them (for 25c4fd6, without the field `Writer::rules_version`). With 5,000
  seeds instead of 200, run once, this tombstone was the only difference.
- **Detection.** Hubs exchange their confirmed digests at most every 2 s, and list a difference in `problems`. In a database that began at
  version 1, devices compare theirs with their uplink's.
- **Repair.** History does not say which release applied a resolve, so no replay suits every fleet, and the hubs' majority decides. A hub with a tombstone
  captures its view whenever that is idle for 1 s, until a snapshot covers it. A hub that cannot be in a majority, or a device that differs, installs a newer certified
  snapshot, or else replays from its own. A replay that passes the stored snapshot is compared with it. Spilled overlays of 0dcaae3 are discarded.
- **Tests.** `frozen.rs`; the tombstone tests of `rules_upgrade.rs`, on data that 0dcaae3 wrote; the simulator's
  `confirmers_whose_views_differ_report_it_without_a_snapshot`. By hand, three hubs that 0dcaae3 had split converged on the majority's view, with and without the tombstone.
- **Cost.** A device that installs the snapshot answers `pruned` for other members' earlier receipts.
- **Limits,** from reading. The minority's outcomes change. So can agreed ones, if most hubs are upgraded after a crash and replay the resolve. Under unbroken load the
  repair waits for the next regular snapshot. A hub that has lost its view shows replayed outcomes until it reaches the snapshot.
- **Failed attempt.** Rebuilding every view with a tombstone once. That changed outcomes on which all nodes agreed: [quorum-3](quorum-3.md), [quorum-4](quorum-4.md).
