# shelves-5: a row that a refused outflow flagged refuses a count below its reservations (open)

A model tester found it on real processes, before [rules version 3](../ledger-rules-3.md) was frozen.

- **Cause.** That flag does not permit such a count.
- **Not fixed.** Permitting it failed `no_other_writer_reduces_a_reservation`. The count applies after one that was saved with `precheck=false`.
- **Test.** `known_issue_a_row_that_a_refused_issue_flagged_refuses_a_count_below_its_reservations`.
