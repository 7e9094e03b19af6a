# reports1: Corrected timestamps misplaced a late record

A model tester found it on 38096a34.

- **How it showed.** A slow tablet's issue, dated by its own clock, was dropped with no flag. It was a regression of
  [rollout4](rollout4.md).
- **Cause.** The reconciler compares a date with its writer's wall clock, which the correction hid.
- **Fix.** A write with a date is stamped by the uncorrected clock, as before. That also holds with a leader of 0.3.0.
- **Tests.** `late_record_by_slow_tablet_clock_is_dropped.py`.
