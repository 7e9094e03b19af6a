# ledger-2: a waybill that is cancelled and offered again debits its source twice

A model tester found it on real processes. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** An acceptance by content matched the cancelled offer for good.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. A concurrent later offer takes the acceptance over, and both sites are flagged.
- **Test.** `early_acceptance_of_a_reoffered_waybill_debits_once` in `merges.rs`, under both versions.
