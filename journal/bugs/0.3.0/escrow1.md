# escrow1: an only hub that accepted the loss of checkpoints flagged no protected row

A model found it by reading, and another reproduced it on real processes.

- **How it showed.** Damage took the checkpoint in which a device issued all 100 units. After `trust-disk --accept-data-loss`, the hub issued 50 more.
- **Cause.** A loss of the kind `Damage` ends once the chain has its former length, which new checkpoints gave it. Only a restore made grants obsolete.
- **Fix.** Accepting the loss turns it into a restore, so the hub renews its escrows and requests recounts.
- **Test.** `fault_tests/escrow/accepted_checkpoint_loss_spends_stock_twice.py`.
- **Cost.** A count of the protected rows that the hub owns or holds.
- **Lead.** If the hub's own writes were in the lost checkpoints, it spent nothing, but its new writes stayed tentative, also after the waiver that
  its status named. The status also advised `recover choose-chain`, which was not tried. [shares2](shares2.md) fixed that.
