# K14: a retry after a wipe or a restore counts twice

Found in the project's records.

- **Cause.** Only the lost disk had the idempotency key. See also [older rules](k14-older-rules.md).
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. Entries carry their request, and a repeat is rejected as `duplicate`.
- **Since rules version 5,** [the engine](../replication/retries.md) does that for every application.
- **Test.** `offer_and_its_retry_after_a_restore_are_one_handoff` in `merges.rs`, under both versions.
