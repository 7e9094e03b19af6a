# clerks2: a cancellation that missed an increased offer left its source wrong

A model tester found it.

- **How it showed.** An offer of 100 was typed as 90, and amended offline. A cancellation returned 90, and the source lacked 10 with no flag.
- **Cause.** A return copies its quantity from the line, and flagged its source only while the line was negative.
- **Fix.** In either order, an increase that remains in transit after its line has ended flags the destination, and after a return the source.
- **The same after a part.** A return leaves a record for two periods, of about 45 bytes per line. An amendment of an earlier part's quantity flags the source, in either order.
- **After the name's next dispatch,** no rule can tell the part from a whole receipt of another trip. Amending or reversing either flags the source, while the line's record has a return.
- **Tests.** `cancellation_that_missed_an_increase_flags_the_source`, `return_that_missed_the_reduction_of_a_part_flags_the_source`,
  `part_that_is_amended_after_its_return_and_the_next_trip_flags_the_source`. `fault_tests/shipments/return_misses_reduced_part.py`. `fault_tests/shipments/cancellation_misses_increased_offer.py`.
