# console18: an arrival in another case counted twice

A model tester found it.

- **How it showed.** `--arrived Rice@A17=38` received 78 of 40.
- **Cause.** Only the lot was compared without case.
- **Fix.** The item is too, and the refusal gives its spelling.
- **Tests.** `arrival_with_a_misspelled_lot_or_a_repeated_line_is_refused`, and `fault_tests/shipments/arrival_in_other_case_counts_twice.py`.
- **Cost.** None.
