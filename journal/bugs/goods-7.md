# goods-7: a second acceptance with a mistyped source or lot counts twice

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** Near matches were skipped if the writer had seen the delivery.
- **Fix.** They always flag the early receipt's row.
- **Test.** `second_acceptance_with_a_misspelt_source_requests_a_recount` in `ambiguities.rs`.
