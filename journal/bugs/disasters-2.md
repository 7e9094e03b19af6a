# disasters-2: a pruned device imported the other chain's bundle

- **Found by:** A model tester, on real processes.
- **Symptom:** As [backups-7](backups-7.md), with a pruned importer.
- **Cause:** An importer without the hash at the position accepted it.
- **Fix:** The position has the ends of the 64 logs that changed last, which the importer compares with its chain state.
  A damaged exporter knows none, so an importer without the hash refuses its bundle.
- **Test:** `a_pruned_device_imports_the_bundle_of_a_device_with_only_a_snapshot_of_its_own_chain`.
- **Cost:** Up to 4 KiB per bundle. A node with a shorter chain still refuses a position: it cannot tell which chain it
  will get.
