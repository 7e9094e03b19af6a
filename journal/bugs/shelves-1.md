# shelves-1: a surplus early receipt shifts every later delivery

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** A receipt that was in doubt outlived the recount, and matched any later offer.
- **Fix.** An offer that has seen it removes it if the destination was counted since. That offer's end flags once.
- **Test.** `doubtful_early_receipt_ends_no_offer_after_a_recount`.
- **Still open.** Every later trip of that waybill is flagged, so the tester's script fails on its flag count. Ending the doubt one trip after each removed receipt gave wrong
  stock with no flag, in seed 777 of `version_4_flags_every_row_that_version_3_flags`: the receipt's own offer can follow any number of trips.
  `known_issue_a_surplus_early_receipt_flags_every_later_trip` shows the flags.
