# wipes-6: a node loses the guard of its unmerged bundle (open)

- **Found by:** A model tester, on real processes.
- **Symptom:** After `follow --merge-later`, a device guarantees one reservation twice, as in
  [disasters-4](disasters-4.md).
- **Cause:** The guard is stored only in `data/`, so deleting that directory lifts it although the bundle remains.
  `acknowledge-loss` for an unrelated loss also lifts it if the bundle was moved, which looks like a deletion.
- **Fix:** None was tried, for lack of time. The guard could be stored beside the bundle, with its own acknowledgement.
- **Test:** `known_issue_a_wiped_device_writes_before_the_merge_of_its_bundle` shows the first trigger.
- **Cost:** None.
