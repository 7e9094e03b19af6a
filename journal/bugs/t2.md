# t2: the simulator excused unreported losses

- **Found by:** the project's records.
- **Symptom:** Random runs passed although the product lost acknowledged writes with no report.
- **Cause:** `check_losses_are_reported` excused a loss after a power loss within 1 s of the write, or after damage to
  `integrity/synced-end`. A stricter rule had failed, and the promise was narrowed instead.
- **Fix:** After [K2](k2.md) and [K3](k3.md), the exemption is removed, and so is the exception in P1. Every start
  stores each saved write or reports its loss.
- **Test:** Every simulator run.
- **Cost:** None.
