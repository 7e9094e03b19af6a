# unstated-length: An older bundle finished the failed import of an earlier release's backup

- **Found by:** A model, by reading the fix for files that state their length.
- **How it showed:** A wiped hub accepted `trust-disk` after a truncated backup and a whole, older bundle.
- **Cause:** Only the imported part stood for the length of such a file.
- **Fix:** On a node that has lost data, no bundle finishes a failed import that stated no length. A shutdown does, as for any import.
- **Cost and limits:** The operator restarts the node once after importing the intact file. Comparing the files' first records would save that, but two backups of one hub can start with the same ones.
- **Test:** `no_bundle_finishes_the_import_of_a_truncated_file_that_states_no_length`
