# merges-1: an import failed as `invalid_bundle` after it stored the writes

- **Found by:** A model tester.
- **Symptom:** A hub that lacked history refused an offline device's bundle, yet confirmed its writes. An operator who
  entered them again would count them twice.
- **Cause:** The fix of backups-1 reported history without a hash link as an invalid record.
- **Fix:** That history is still not stored, but the import succeeds with a `warning` which says that the writes were
  imported and the history was not. `Node::import_bundle` keeps its signature, and returns `BundleError::HistorySkipped`.
- **Test:** `a_hub_that_lacks_history_imports_the_writes_of_an_offline_device`.
- **Cost:** A script that restores history must read `warning`, since the exit code is 0.
