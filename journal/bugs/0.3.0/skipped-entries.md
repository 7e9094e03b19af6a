# skipped-entries: An import skipped saved writes silently

- **Found by:** A model tester, as a lead from reading the code.
- **How it showed:** The command reported success for a damaged device's bundle, although the writes behind a destroyed one were not stored.
- **Cause:** Only the node's log named them.
- **Fix:** The result has a `warning`, which says to keep the exporter. Those writes stay on it, and need its waiver.
- **Cost and limits:** `Node::import_bundle` returns `BundleError::EntriesSkipped` for such a bundle.
- **Test:** `an_import_warns_of_the_writes_that_it_skips_behind_a_destroyed_one`
