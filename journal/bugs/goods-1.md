# goods-1: a repair batch with a count drops its movement

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** A repetition took the count in its own batch to include it.
- **Fix.** A resolving batch that counts, or moves any other goods, flags the rows of all its movements.
- **Test.** `repetition_after_a_count_in_its_batch_requests_a_recount` in `ambiguities.rs`.
