# gaps-7: a restored device has no receipts behind an older relay

- **Found by** a model tester, on real processes.
- **Symptom:** after a snapshot, its confirmed writes stayed `catching_up`, and the status listed no problem.
- **Cause:** the 0.2.0 preview does not forward the messages of the [branch comparison](clones-5.md).
- **Fix:** the comparison is a hub query, which that release forwards. The status reports the wait and its remedy.
- **Tests:** `a_restored_device_that_returns_through_a_snapshot_keeps_its_key_and_receipts` checks the query. No project test runs an older relay.
- **Cost:** these receipts still wait behind a 0.1.0 relay, or with a hub of an earlier release.
