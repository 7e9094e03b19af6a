# goods-12: an import that is concurrent with a receipt is not flagged

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** Only the command checked the row.
- **Fix.** An import records the row's movements, and an inflow whether it saw an import. A mismatch flags.
- **Test.** `import_that_is_concurrent_with_a_receipt_requests_a_recount` in `ambiguities.rs`.
