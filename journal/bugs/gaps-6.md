# gaps-6: a restore copies recovered writes again

- **Found by** a model tester, on real processes.
- **Symptom:** a receipt of 10 was confirmed twice.
- **Cause:** the copy's log id depended on the damage, which differed between the disk and its backup.
- **Fix:** closures and copies are removed; see [K5](k5.md).
- **Tests:** `no_waiver_ends_a_log_with_a_gap_and_a_late_copy_confirms_all_of_it`.
- **Cost:** K5 is open again.
