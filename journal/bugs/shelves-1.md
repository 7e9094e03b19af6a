# shelves-1: a surplus early receipt shifts every later delivery

A model tester found it on real processes, before [rules version 3](../ledger-rules-3.md) was frozen.

- **Cause.** A receipt that was in doubt outlived the recount, and matched any later offer.
- **Fix.** An offer that has seen it removes it if the destination was counted since. That offer's end flags once.
- **Test.** `doubtful_early_receipt_ends_no_offer_after_a_recount`.
