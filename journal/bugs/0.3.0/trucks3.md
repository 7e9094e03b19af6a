# trucks3: A corrected clock misdated every dated count

A model tester found it on real processes.

- **How it showed.** A count with the right `occurred_at` was dated 400 days back. It was a regression of [reports1](reports1.md).
- **Cause.** Every dated write got the uncorrected time, to which a count's date is clamped.
- **Fix.** A date that is later than a slow clock cannot have been read from it, so that entry keeps the correction.
- **Tests.** `corrected_clock_misdates_count.py`, which failed first, and `only_a_date_that_the_uncorrected_clock_has_shown_removes_the_correction`.
- **Cost and limits.** A clock that is ahead has shown every earlier time, so its dated entries still get no correction.
