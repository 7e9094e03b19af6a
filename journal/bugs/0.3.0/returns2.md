# returns2: a return that missed the reversal of a part left its source wrong

A model tester found it.

- **How it showed.** The source lacked 25 with no flag, and they stayed in transit.
- **Cause.** The fix of [clerks2](clerks2.md) covered only amendments.
- **Fix.** The reversal of a part flags the source after a return. Before one, it leaves a record, and the return sets the flag.
- **Tests.** `return_that_missed_the_reversal_of_a_part_flags_the_source` failed first. `fault_tests/shipments/return_misses_reversed_part.py`.
