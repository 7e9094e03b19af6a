# gaps-5: the recovery rejects later counts

- **Found by** a model tester, on real processes.
- **Symptom:** the second of two recovered counts was `concurrent_count`.
- **Cause:** its `observed_count_id` named the old id of the first.
- **Fix:** closures and copies are removed; see [K5](k5.md).
- **Tests:** `no_waiver_ends_a_log_with_a_gap_and_a_late_copy_confirms_all_of_it`.
- **Cost:** K5 is open again.
