# operator-9: a second chain was not reported with a pruned device

- **Found by:** A model tester.
- **Symptom:** Its write stayed tentative, and neither side listed a problem.
- **Cause:** The longer side had pruned the checkpoint to compare, and the shorter one only logged the refused snapshot.
- **Fix:** The refusal marks the link as diverged, which both sides report. See [operator-8](operator-8.md).
- **Test:** `the_snapshot_of_a_pruned_second_chain_is_reported_on_both_sides_and_not_stored`.
- **Cost:** The shorter side downloads the state chunks once per process.
