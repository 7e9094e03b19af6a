# operator-7: an early truncation did not block `trust-disk`

- **Found by:** A model tester.
- **Symptom:** A wiped hub confirmed a new history after half of a small backup.
- **Cause:** An import counted as begun only after a whole record of checkpoints.
- **Fix:** It begins before the first byte is read.
- **Test:** `a_wiped_hub_exports_nothing_and_trusts_no_disk_after_any_truncated_bundle`.
- **Cost:** Any refused file keeps a `recovering` hub from standing for election, until a whole bundle or a restart.
