# wipes-6: a node lost the guard of its unmerged bundle

- **Found by:** A model tester, on real processes.
- **Symptom:** After `follow --merge-later`, a device guarantees one reservation twice, as in
  [disasters-4](disasters-4.md).
- **Cause:** The guard was stored only in `data/`, so deleting that directory lifted it although the bundle remained.
  `acknowledge-loss` for an unrelated loss also lifted it if the bundle was moved, which looks like a deletion. So did
  damage to the guard's file.
- **Fix:** The guard moves to `pending-merge-1.json`, beside `data/`, when the new data is installed. Only the merge or
  `acknowledge-loss --unmerged-writes` lifts it. A damaged file refuses writes until that command.
- **Rejected:** Writing the guard there before the data is replaced. After an interruption, the node would refuse writes
  on its former chain.
- **Test:** `a_wiped_device_writes_only_after_the_merge_of_its_bundle`,
  `a_node_writes_again_once_the_loss_of_its_bundle_is_acknowledged` and `a_damaged_record_of_unmerged_writes_permits_no_write`.
- **Cost:** One option.
