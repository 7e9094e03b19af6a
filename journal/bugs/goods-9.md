# goods-9: a repair batch's acceptance ends the discarded offer

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** Repetitions were matched by name alone.
- **Fix.** Two ends that saw different offers do not match, and the batch flags its rows.
- **Test.** `acceptance_in_a_resolving_batch_ends_the_new_offer` in `ambiguities.rs`.
