# returns3: a return copied a line that an earlier trip had changed

A model tester found it.

- **How it showed.** An amendment or an overdrawn part of the first trip reduced the second, and its return left the source wrong with no flag.
- **Cause.** The source was flagged only for an earlier return. A receipt of more than was open left no record.
- **Fix.** A remainder that reaches another trip flags both sites. Such a receipt marks its line, as in [clerks3](clerks3.md).
- **Tests.** `trip_that_takes_the_remainder_of_another_flags_the_source` failed first. `fault_tests/shipments/return_copies_amendment_of_earlier_trip.py`, `next_trip_absorbs_overdrawn_part.py`.
