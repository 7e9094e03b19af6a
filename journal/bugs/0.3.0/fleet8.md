# fleet8: withdrawing a loss that was acknowledged before the raise erased a newer one

A model tester found it, in an upgrade from 2dee6307.

- **How it showed.** A loss of 10 was acknowledged under rules 5. After the raise, another shipment lost 7. The amendment of the first dispatch, or the reversal of its receipt, left no loss.
- **Cause.** Until its row's first acknowledgment under rules 6, a loss had no part with its receipt, so the withdrawal took it for the old one.
- **Fix.** Since [trucks1](trucks1.md), each loss of rules 6 has such a part. The draft of a dispatch's amendment also reduces the acknowledgments of rules 5, as that of a receipt does.
- **Open.** If both losses precede the raise, the row is one sum, and a reversal or a bare `entry.amend` takes the other loss. The draft of an amendment does not.
  The view cannot decide it: a loss of 10 with an acknowledgment of 3 leaves the same row of 7, and its reversal must take that. A reversal would need the search of history that the draft has, which was not built.
- **Tests.** `withdrawal_of_a_loss_that_was_acknowledged_before_the_raise_leaves_a_newer_one`, `amendment_of_a_dispatch_reduces_the_acknowledgment_of_rules_5`,
  `known_issue_the_reversal_of_an_acknowledged_loss_of_rules_5_takes_another_of_those_rules`. `fault_tests/shipments/withdrawn_old_loss_hides_other_loss.py` failed first.
