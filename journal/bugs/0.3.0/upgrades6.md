# upgrades6, upgrades7: after two periods, a decision about one loss took another

A model tester found both.

- **How it showed.** A loss of 5 was acknowledged, and one of 8 stayed open. Two periods later, the reversal of the first receipt (upgrades6), or an offline
  repetition of the acknowledgment (upgrades7), left a loss of 3.
- **Cause.** The parts of the loss row expired, so the open loss had no receipt. Every decision may take such a part.
- **Fix.** Under rules 6, the parts expire only once no loss is open. The first fix kept them only for a loss of a known receipt,
  and so missed one from before the raise (recoveries1, which another model tester found).
- **Cost.** A row with an open loss keeps its parts, about 25 bytes each and at most 512, until that loss is acknowledged.
- **Tests.** `old_open_loss_outlasts_the_withdrawal_and_the_repeated_acknowledgment_of_another`, which failed first. In `fault_tests/upgrades`:
  `old_receipt_reversal_takes_other_loss.py` and `outdated_acknowledgment_takes_unseen_loss.py`. For recoveries1, `open_loss_of_rules_5_outlasts_the_late_withdrawal_of_another`, which failed first.
