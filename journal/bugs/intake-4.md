# intake-4: a wiped hub installed the abandoned chain's snapshot despite its choice record

- **Found by:** A model tester, on real processes.
- **Symptom:** It stayed `catching_up` beside the other hubs, as in [manual-10](manual-10.md).
- **Cause:** The record had only log ends of the chosen chain's first checkpoint. Those can all be of devices, which upload to both chains.
- **Fix:** The record also has the first hub entry after the split, with its checkpoint. A longer snapshot must contain that
  entry, and a shorter one must contain no hub entry after the split.
- **Rejected:** Refusing every snapshot of a device. Hubs that all lost their data would then confirm over it.
- **Test:** `a_wiped_hub_refuses_the_snapshot_of_an_abandoned_chain_with_the_same_device_writes`.
- **Cost:** A hub reads up to 16,384 headers when it stores the record, which has two other log ends instead of three.

## A hub that followed a pruned device

- **Cause:** It has no checkpoint at the split, so it stored no record.
- **Fix:** `choose-chain` records the hash of the first abandoned checkpoint that is not known to be shared. For snapshots, it adds
  abandoned log ends that contradict the chosen chain, and a later log end of the chosen chain.
- **Failed attempt:** Taking the log ends from that same checkpoint. The shared count is only a lower bound, so the checkpoint
  was a shared one, and the abandoned snapshot passed.
- **Tests:** The two `a_hub_that_followed_a_pruned_device_*`.
- **Cost:** A new request and a new kind of record. If the recorded checkpoint is shared, a wiped hub refuses the checkpoints of every
  device from there on, until it has a snapshot of the chosen chain or reaches a hub with a majority.
- **Open:** There is no record before `choose-chain`, so none if `follow` left no bundle. A hub that later regains a recorded
  checkpoint that is shared deletes the record at its next start. A snapshot is not recognized if no log end differs.
