# gaps-3: a closure discards the intact writes of a restored node

- **Found by** a model tester, on real processes.
- **Symptom:** a hub closed a log on a stale gap report. The restored tablet dropped all of that log, with no report.
- **Cause:** a closure is final, and the disk that asked for it can change before it is confirmed.
- **Fix:** closures and copies are removed; see [K5](k5.md).
- **Tests:** `no_waiver_ends_a_log_with_a_gap_and_a_late_copy_confirms_all_of_it`.
- **Cost:** K5 is open again.
