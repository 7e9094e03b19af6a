# parts4: a receipt that replaced a reversed one missed the reduced dispatch

A model tester found it.

- **How it showed.** A loss and an early receipt of 10 stayed, with no flag.
- **Cause.** The reversal of a receipt deleted the line's whole record.
- **Fix.** It keeps the dispatch's amendments.
- **Tests.** `receipt_that_replaces_a_reversed_one_follows_a_reduced_dispatch` failed first. `fault_tests/shipments/second_receipt_misses_reduced_dispatch.py`.
