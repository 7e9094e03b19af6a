# ledger-20: a reoffered waybill is accepted twice

A model tester found it on real processes. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** The old cancellation was matched before the deliveries.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. A new offer ends that match.
- **Test.** `reoffered_waybill_is_accepted_once` in `merges.rs`, under both versions.
