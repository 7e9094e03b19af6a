# week4: an early receipt under a reused name flagged both sites until a count

A model tester found it on 2dee6307.

- **How it showed.** Both rows were right after the dispatch arrived, and kept `repeated_receipt`.
- **Cause.** The writer recorded that permanent cause for any earlier receipt of the name.
- **Fix.** If no digest matches, it records `stray_receipt`, which the dispatch ends.
- **Tests.** `receipts.rs` in the ledger tests: `dispatch_ends_the_flags_of_an_early_receipt_under_a_reused_name`.

## Tablets that are away for longer than a name's cycle

`waybill_numbers.rs` in the goods model runs 280 trips in four weeks between 4 sites with 2 tablets and 40 items each. Nothing is counted, so no clerk clears a flag.

| Numbers | Contacts per tablet | Flagged and right before | After |
| --- | --- | --- | --- |
| Unique | 1 per day, or 1 in 4 days | 0%, 100% | 0%, 100% |
| Weekly | 1 per day | 0%, 100% | 0%, 100% |
| Weekly | 1 in 4 days | 16.4%, 95.8% | 2.8%, 99.4% |

- **Cause.** A receipt that had missed last week's receipt of its name counted as a repetition, whatever its goods. Without its dispatch it was a conflict, which the correction omitted.
- **Fix.** Under rules 6 the receipt row keeps one byte per item of each receipt. A receipt records how many of those that it saw may share an item with it. If that number is unchanged, it has missed only other goods.
- **Rejected option.** Comparing the digests of whole receipts: a repeated acceptance with another quantity would then count twice.
- **Cost.** 1 byte plus 1 per line in the receipt row, unless a code or a UUID was delivered whole. 4 bytes in a receipt whose name had an earlier one.
- **What remains** are two trips with one name, destination and item. A repetition gives the same entries.
- **Tests.** `receipt_that_missed_the_last_trip_of_its_name_applies_if_that_had_other_items`, `at_most_5_percent_of_rows_are_flagged_with_unique_or_weekly_numbers`.
