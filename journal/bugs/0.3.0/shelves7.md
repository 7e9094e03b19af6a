# shelves7: reversing a corrected draw inflated its reservation

A model tester found it.

- **How it showed.** A holder could draw 140 on a reservation of 100.
- **Cause.** `repost_movement` changed the reservation only for a void.
- **Fix.** A correction draws on the reservation too.
- **Tests.** `correction_of_a_draw_takes_what_its_reversal_returns` in the ledger tests, and `fault_tests/escrow/reversed_conflict_inflates_reservation.py`.
- **Cost.** None.
