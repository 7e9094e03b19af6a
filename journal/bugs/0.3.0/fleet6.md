# fleet6: After a waiver, a decision on a pruned entry posted nothing to a counted row

A model tester found it on f08ab6ee.

- **How it showed.** A tablet's amendment and reversal flagged the rows, and changed no balance.
- **Cause.** The fix of [aged2](aged2.md) read the target's checkpoint count from local history.
- **Fix.** The hub sends that count with the target, and the write check passes it to the preparation.
- **Tests.** `waiver_disables_pruned_decisions.py`.
- **Cost and limits.** None. The query is in no release.
