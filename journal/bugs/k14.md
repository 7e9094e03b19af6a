# K14: a retry after a wipe or a restore counts twice

Found in the project's records. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** Only the lost disk had the idempotency key. See also [older rules](k14-older-rules.md).
- **Fix, in [rules version 3](../ledger-rules-3.md),** which has the costs. Entries carry their request, and a repeat is rejected as `duplicate`.
- **Test.** `offer_and_its_retry_after_a_restore_are_one_handoff` in `merges.rs`, under both versions.
