# fleet5: Correcting an id that never existed succeeded on a device that had forgotten logs

A model tester found it on f08ab6ee.

- **How it showed.** `kumo conflicts correct` exited with 0.
- **Cause.** The fix of [core2](core2.md) skipped the check of the id for every unknown log, and a missing conflict counts as
  closed.
- **Fix.** Such an id is a 410, unless it has an open conflict, a decision row or a saved idempotency key.
- **Tests.** `mistyped_conflict_counts_as_closed.py`.
- **Cost and limits.** That device also answers 410 for a closed conflict of a forgotten log that has no decision row.
