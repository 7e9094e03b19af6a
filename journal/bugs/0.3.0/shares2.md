# shares2: after `trust-disk`, an only hub never confirmed an own write again

A model tester found it, from the lead in [escrow1](escrow1.md).

- **How it showed.** A flipped bit took checkpoints with writes of the hub. After `trust-disk --accept-data-loss`, all its writes stayed tentative.
- **Cause.** The surviving own entries name a checkpoint count and a term of the lost chain, and new writes follow them. They waited for
  checkpoints that only a confirmed write could add. The first guess, a dependency on the device's lost entries, was wrong.
- **Tried by hand.** Restarts add no checkpoint. `recover choose-chain` refuses the hub's own bundle. Six unrelated waivers, a restart and a write
  confirmed everything, since an entry of the new chain attests its dependencies.
- **Fix.** An only hub with a quorum does that by itself. It confirms empty entries up to that count, and then one that depends on those writes.
- **Test.** `fault_tests/chain_recovery/trusted_only_hub_confirms_no_own_write.py`.
- **Cost.** At most one empty entry and checkpoint for each lost checkpoint.
