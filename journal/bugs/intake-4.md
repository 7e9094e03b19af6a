# intake-4: a wiped hub installed the abandoned chain's snapshot despite its choice record

- **Found by:** A model tester, on real processes.
- **Symptom:** It stayed `catching_up` beside the other hubs, as in [manual-10](manual-10.md).
- **Cause:** The record had only log ends of the chosen chain's first checkpoint. Those can all be of devices, which upload to both chains.
- **Fix:** The record also has the first hub entry after the split, with its checkpoint. A longer snapshot must contain that
  entry, and a shorter one must contain no hub entry after the split.
- **Rejected:** Refusing every snapshot of a device. Hubs that all lost their data would then confirm over it.
- **Test:** `a_wiped_hub_refuses_the_snapshot_of_an_abandoned_chain_with_the_same_device_writes`.
- **Cost:** A hub reads up to 16,384 headers when it stores the record, which has two other log ends instead of three.
- **What remained:** A hub that followed a pruned device has no checkpoint at the split, so it stored no record. Recording
  the abandoned checkpoint's hash instead caused [breaker-2](breaker-2.md).
- **Final fix:** The record has the [term](../replication/terms.md) at the split instead of log ends, which needs no header.
  `a_hub_that_followed_a_pruned_device_refuses_the_abandoned_chain_after_a_wipe` was an expected failure. A split under protocol
  version 1 has only a hash, so it is not detected in a snapshot.
