# trips1: amending an older trip's dispatch erased another trip's loss

A model tester found it.

- **How it showed.** With three trips of one name, the amendment of the first moved the loss of the second into transit.
- **Cause.** The fix of [parts5](parts5.md) gave every other dispatch to the previous trip.
- **Fix.** A receipt's record has the stamp of its transit row, which identifies the dispatch. Only that dispatch amends the previous trip. An amendment of only `expected` is no longer taken for that of a part.
- **Limit, until [trips8](trips8.md).** The stamp does not identify a dispatch that followed an early receipt or needed a correction. Its offline amendment still changes the present trip.
- **Tests.** `amendment_of_an_older_trip_and_its_receipt_changes_no_later_trip` failed first. `fault_tests/shipments/old_amendment_erases_loss_of_other_trip.py`.
