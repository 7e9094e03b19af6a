# gaps-4: recovered writes follow later writes of their node

- **Found by** a model tester, on real processes.
- **Symptom:** `bridge=open` replaced the later `bridge=closed`, with no conflict.
- **Cause:** a closure satisfied every head in the log before the copies existed.
- **Fix:** closures and copies are removed; see [K5](k5.md).
- **Tests:** `no_waiver_ends_a_log_with_a_gap_and_a_late_copy_confirms_all_of_it`.
- **Cost:** K5 is open again.
