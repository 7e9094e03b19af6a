# shelves-5: a row that a refused outflow flagged refuses a count below its reservations

A model tester found it on real processes. Version 3 is frozen, and keeps it.

- **Cause.** That flag did not permit such a count.
- **Fix, in [rules version 4](../ledger/ledger-rules-4.md).** Every flag does. [shelves-8](shelves-8.md) protects the holder.
- **Test.** `row_that_a_refused_issue_flagged_takes_a_count_below_its_reservations`.
