# promises-4: the repair of a split view makes recent history `pruned`

A model tester saw this in one rolling upgrade from 0dcaae3 under rules 1, with faults. Upgraded hubs had different confirmed view hashes for
55 s. After the repair of [record-1](record-1.md), 110 device reads and one hub read of history were 410, since a snapshot has no outcomes.

- **Cause.** Hubs kept different tombstones until a majority certified a snapshot. Its installation discarded all outcomes, and a device refetched only its own.
- **Fix.** Under rules 1, each node deletes the tombstones before it shows a view, and an installation keeps the outcomes: see
  [legacy rows](../ledger/legacy-rows.md). After any other repair, a device refetches the outcomes of its retained history.
- **Tests.** `an_offline_node_under_the_first_rules_has_the_view_of_release_0_1_0`, `a_repaired_device_regains_the_outcomes_of_its_recent_history`.
- **Limit.** A device that still runs 0dcaae3 discards its outcomes at a snapshot that differs. It regains them once it is upgraded and connected.
