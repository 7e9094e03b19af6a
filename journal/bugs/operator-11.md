# operator-11: `recover follow` discarded pruned writes

- **Found by:** A model tester.
- **Symptom:** A confirmed write was gone after the command succeeded.
- **Cause:** It counted only the writes in the node's own bundle.
- **Fix:** It also compares the log lengths of both chains, and refuses if entries are missing that the bundle lacks,
  even with `--merge-later`. A download of an earlier attempt is no longer reused, since it may be of a third chain.
- **Test:** `a_device_that_has_pruned_unmerged_writes_is_not_replaced`.
- **Cost:** A repeated command downloads the chain again.
