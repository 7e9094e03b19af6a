# ledgercheck-2: a backlog's `conflict.resolve` becomes a conflict (partly fixed)

A model tester found it on real processes. Version 3 is frozen, and keeps it.

- **Cause.** Without a tombstone, `resolves_unknown_entry` cannot tell a second resolve from that of an applied entry.
- **Fix, in [rules version 4](../ledger/ledger-rules-4.md).** A legacy conflict without goods leaves a tombstone too.
- **No fix if version 1 closed the conflict.** That left no row, and an applied entry leaves none either, so both histories give the rules the same input. In the second,
  stock is wrong and the conflict is its only sign. Version 1 lists the same entry as a conflict, and resolving it changes nothing.
- **No fix on the writer's node.** The resolution is written under version 1, by a device that has not seen the other one. No quantity is wrong.
- **Tests.** `second_legacy_resolution_of_a_conflict_without_goods_is_no_conflict`, and
  `known_issue_a_second_resolution_of_a_conflict_that_version_1_closed_is_a_conflict`.
