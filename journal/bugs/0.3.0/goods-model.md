# Three bugs that the extended goods model found

The model's seeds from 2,000,000,000 on add parts, excess goods, acknowledgments, tasks in receipts' batches, mistyped receipts and late records,
reverted amendments, batched decisions, and the raise from rules 5. They compare each transit line and loss row, and in sound histories even flagged rows.
`each_check_fails_under_rules_5` shows each kind of comparison failing.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A row was 0 instead of 5, unflagged | A correction omitted an outdated receipt, and took its uncounted row for a counted one. This came with the fix of history1. | It flags unless the row records a count. | `correction_flags_the_uncounted_row_of_an_outdated_receipt_that_it_omits` |
| A flagged row was never reconciled again | A merged entry invalidated a reconcile, and raised `flags` by the 1 that the reconciler expected of its own line. | A row that stays flagged after a line is replayed again. That costs one more replay of an uncertain row. | `a_row_is_replayed_after_an_entry_has_invalidated_its_reconcile` |
| A flagged row kept a wrong figure | A reconcile had posted an entry that missed a count, and its void or amendment asked for no replay. | Under rules 6 it sets `concurrent`, unless an exact count has followed. | `a_decision_on_an_open_conflict_corrects_the_reconcile_that_posted_it` |

- **Excused.** A trip with a false or mistyped report, a retry, a contested or possibly outdated decision, or a corrected receipt under a shared name.
  An acknowledgment widens a loss row's range. Sound histories have no short periods, and no late record together with a removal.
- **Not generated.** Lots, dated counts, sheets, diverted deliveries and merged chains. Variances and previews are not compared.
