# shelves7: Reversing or lowering a corrected draw adds to its reservation what the draw never took

- Found by: a model tester.
- How it shows: reserve 100 and draw 50. A merge rejects a batch that draws 40. `conflict.correct` leaves the
  reservation at 50 instead of 10, and `entry.reverse` then makes it 90.
- Cause: crates/kumo-ledger/src/rules/decision.rs `repost_movement` calls `repost_reservation` only if `sign < 0`, so a
  correction draws nothing, and its void returns the whole quantity.
- Script: `fault_tests/shelves/reversed_conflict_inflates_reservation.py`
- Status: open
