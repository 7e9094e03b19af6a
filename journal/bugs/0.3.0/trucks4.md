# trucks4: One dated line removed the correction from a whole request

A model tester found it on real processes.

- **How it showed.** An undated issue took an expired lot, and was dated 400 days back. It was a regression of [reports1](reports1.md).
- **Cause.** A request had one timestamp. The expiry date of a `lot.set` also counted as a date.
- **Fix.** Each entry gets its own time, and one without the correction still judges expiry by the corrected time.
- **Tests.** `dated_line_removes_clock_correction.py`, which failed first.
- **Cost and limits.** A `batch` is one entry, so its undated operations share the time of a date that may be from the wrong clock.
