# restarts1: The original counted beside its superseding write after a wipe

- **Found by:** A model tester. It is a regression of [clients3](clients3.md).
- **How it showed:** The retry of `;supersede` was `retry_undecidable`, and the manual advised a retry of the original. With the courier's bundle, 40 and 45 gave 85.
- **Cause:** The node took the refused request for a first attempt, although it may be the retry of a saved write.
- **Fix:** The node records the undecidable superseding key (record kind `Y`). The original is then `retry_undecidable` too, unless the view has it. The advice is deleted.
- **Cost:** If neither write was saved, the client must check that and use a new key. The records do not expire, and the refusal does not wait for their fsync.
- **Open:** Both count if a client sends the original after its superseding write, and the wiped node has no sign of the latter. See the two executions in
  [connectors11](connectors11.md). Refusing every issued key from before a loss would close that, but would end the promised offline retry after a restore.
- **Tests:** `the_original_of_an_undecidable_superseding_write_is_undecidable_too`, `fault_tests/restarts/original_counts_beside_superseding_write.py`
