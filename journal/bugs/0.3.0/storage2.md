# storage2: a wiped device guaranteed its reservation of rules 5 again

A model tester found it on real processes.

- **How it showed.** After the raise, a tablet issued a reservation of release 0.3.0 offline, was wiped, and issued it again as `guaranteed`.
- **Cause.** Rules 5 store no checkpoint count for a named reservation, so the precheck never took one for obsolete.
- **Fix.** It is obsolete after a loss that follows the raise. The holder's planner also flags the row of each obsolete named reservation, once.
- **Tests.** In the ledger tests: `reservation_of_rules_5_is_obsolete_after_a_loss_that_follows_the_raise`,
  `restored_holder_flags_the_row_of_its_named_reservation_once`. `fault_tests/escrow/reservation_from_before_raise_is_spent_twice.py`.
- **Cost and limits.** One entry and one row per flagged row. A loss before the raise leaves the reservation usable.
