# clerks2: a cancellation that missed an increased offer left its source wrong

A model tester found it.

- **How it showed.** An offer of 100 was typed as 90, and amended offline. A cancellation returned 90, and the source lacked 10 with no flag.
- **Cause.** A return copies its quantity from the line, and flagged its source only while the line was negative.
- **Fix.** In either order, an increase that remains in transit after its line has ended flags the destination, and after a return the source.
- **Tests.** `cancellation_that_missed_an_increase_flags_the_source`. `fault_tests/clerks/cancellation_misses_increased_offer.py`.
