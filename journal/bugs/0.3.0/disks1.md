# disks1: After history damage, an offline device guaranteed its share again

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** One flipped bit took the checkpoint with its issue, and it issued the same 50 units as `guaranteed`.
- **Cause:** A loss of the kind `Damage` ended as soon as the node was writable.
- **Fix:** It ends once the view has the lost checkpoints again, or by the evidence that ends a restore (rights6).
- **Cost and limits:** Such a device spends no protected stock until a peer supplies the checkpoints.
- **Test:** `crates/kumo-cli/tests/interface/known_losses.rs`: `a_device_whose_history_is_damaged_guarantees_nothing_until_it_is_repaired`
