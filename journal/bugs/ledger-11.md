# ledger-11: correcting a conflict of version 1 gives wrong stock

A model tester found it on real processes. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** Version 1 leaves no count stamp, and no record of a cancelled handoff.
- **Fix, in [rules version 3](../ledger-rules-3.md),** which has the costs. A legacy correction flags its rows. **Still open:** an acceptance that lost to a cancellation under version 1 has only a name, and no row is left of its goods, so no rule can flag them. Its correction now leaves the conflict open. Only a search of history by the correcting node could do more; that was not built. `known_issues.rs` has both cases.
- **Test.** `correction_of_a_conflict_of_version_1_requests_a_recount_or_leaves_it_open` in `merges.rs`, under both versions.
