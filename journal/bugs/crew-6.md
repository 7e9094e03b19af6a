# crew-6: two connected crews that enter the same count subtract twice

A model tester found it on real processes.

- **Cause.** The node recorded its own last count, which the form had not seen.
- **Fix, in [rules version 4](../ledger/ledger-rules-4.md).** A count whose outdated `observed_quantity` is the last corrected balance is `concurrent_count`.
- **Limit.** If the two forms showed different balances, the second count still applies, with a flag.
- **Cost.** One more row for each stock row that a count has changed.
- **Test.** `count_of_a_balance_that_another_count_has_corrected_is_concurrent`.
