# goods7: a decision skipped its target's comparison with the last count

A model tester found it on 2dee6307.

- **How it showed.** Amending a reconciled late record, reversing a receipt with an inferred order, and amending a line of 0 each
  gave a wrong row with no flag.
- **Cause.** Only the original posting ran the order check.
- **Fix.** Under rules 6 a repost runs it with the target's time, for the old and the new quantity. The leader then replays the
  row.
- **Tests.** `late_decisions.rs` in the ledger tests: `decision_on_a_reconciled_movement_asks_for_another_reconcile`,
  `amendment_of_a_line_of_0_is_compared_with_the_last_count`.
- **Cost and limits.** One more replay per such row.
