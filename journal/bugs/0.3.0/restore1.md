# restore1: An old incremental backup could not be imported on a hub with a snapshot

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** The import ended with `hub_unreachable`, and stored no history.
- **Cause:** It stopped at a batch of a retired log, which only the history in the same backup could decide.
- **Fix:** Such batches, and those that follow them in their logs, are buffered on disk and imported after the history.
- **Test:** `crates/kumo-node/tests/custom_application.rs`: `a_batch_of_a_forgotten_log_does_not_keep_an_import_from_storing_later_checkpoints`
