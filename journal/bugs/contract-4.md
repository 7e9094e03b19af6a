# contract-4: a count that has seen the previous one is `concurrent_count`

A model tester found it on real processes, before [rules version 4](../ledger/ledger-rules-4.md) was frozen.

- **Cause.** The fix of [crew-6](crew-6.md) also matched a row that was restocked to the corrected balance.
- **Fix.** It applies only while the row has had no movement since that count.
- **Test.** `stale_count_of_a_row_that_was_restocked_to_its_corrected_balance_applies`.
