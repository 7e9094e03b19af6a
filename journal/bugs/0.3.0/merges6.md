# merges6: One dated operation removed the clock correction from its whole batch

- **Found by:** A model tester, in the fix of [trucks4](trucks4.md).
- **How it showed:** On a corrected tablet that was 400 days ahead, an undated `first_expiring` issue skipped a usable lot. The report also had that issue on the wrong day.
- **Cause:** An entry with a date is stamped by the uncorrected clock, from which the user may have read that date. Expiry used the later of that time and the hub's.
- **Fix:** Expiry uses the corrected time.
- **What remains:** Reports date the undated lines of such a batch by the wrong clock. An entry has one timestamp, and the corrected one would bring back [reports1](reports1.md)
  for its dated lines. An added `occurred_at` would change how a line is ordered with counts. A second time in the entry is a format change, which I had no time for.
- **Tests:** `fault_tests/clocks/dated_batch_removes_clock_correction.py --expiry`, which failed first. Without that flag, and with `--slow`, it is an expected failure.
- **Later fix.** See [wrong clocks](../../ledger/wrong-clocks.md).
