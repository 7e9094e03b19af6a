# trucks1, trucks2: an acknowledgment conflicted, or took a loss that its writer never saw

A model tester found both.

- **How it showed.** Two offline tablets each booked and acknowledged their own loss, and the second was `insufficient_stock` (trucks1). Or a tablet's
  acknowledgment took 5 of the hub's loss of 10, and the amendment of its own receipt then withdrew 5 more (trucks2).
- **Cause.** An acknowledgment recorded only the sum that its writer saw, and the rules took that for the oldest losses. A writer's own offline loss is ordered after those that it missed.
- **Fix.** Under rules 6, every loss has a part with its receipt, and an acknowledgment records a hash of each receipt that it saw open. It takes only those parts,
  and those whose receipt is forgotten.
- **Rejected option.** A Bloom filter in the old counter: with 20 open losses, about a third of the unseen ones would pass.
- **Cost.** About 25 bytes per loss for two periods, in up to 64 parts per row. An acknowledgment gains 6 bytes per open part.
- **Tests.** `offline_acknowledgment_belongs_to_the_loss_of_its_own_receipt`, which failed first. In `fault_tests/shipments`: `acknowledgments_of_different_losses_conflict.py`, `acknowledgment_takes_unseen_loss.py`.

The same tester's run of the record checker gave false alarms, because its model did not let a reservation follow the correction of a draw. It does now.
