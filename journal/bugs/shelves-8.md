# shelves-8: two counts take reserved goods (open)

A model tester found it on real processes, before [rules version 3](../ledger-rules-3.md) was frozen.

- **Cause.** A refused count flags the row, and a flagged row accepts a count below its reservations.
- **Not fixed.** The same two entries are how an honest writer reports that reserved goods are gone.
- **Test.** `known_issue_two_counts_of_another_writer_take_reserved_goods`.
