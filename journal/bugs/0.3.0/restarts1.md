# restarts1: The original counted beside its superseding write after a wipe

- **Found by:** A model tester. It is a regression of [clients3](clients3.md).
- **How it showed:** The retry of `;supersede` was `retry_undecidable`, and the manual advised a retry of the original. With the courier's bundle, 40 and 45 gave 85.
- **Cause:** The node took the refused request for a first attempt, although it may be the retry of a saved write.
- **Fix:** The node records the undecidable superseding key (record kind `Y`). The original is then `retry_undecidable` too, unless the view has it. The advice is deleted.
- **Cost:** If neither write was saved, the client must check that and use a new key. The records do not expire, and the refusal does not wait for their fsync.
- **The remainder:** Both counted, with no flag, if the client sent the original to a wiped node that had no sign of the superseding write. That node must accept
  the original, but the merge has both, and nothing in their entries related them.
- **Its fix:** Under rules 6, a superseding entry names the series and the first number of its key, and a late use names its index in the write. The row of those
  numbers records which write was first. The other one is a `retry_undecidable` conflict. The key's hash became the sum of series and number, so no field was added.
- **What was considered:** A reversal by the node, as in [K13](K13.md), covers only movements, and leaves both in effect until that node reaches a hub.
- **Its cost and limits:** A superseding entry has about 3 more bytes, and each later line of a late use 5. After an undetected restore, an original of several lines that
  its issuing process saved has no indexes. If it is merged last, only its first line becomes a conflict.
- **Tests:** `a_merge_lists_the_later_of_a_write_and_its_superseding_write_as_a_conflict`, `the_original_of_an_undecidable_superseding_write_is_undecidable_too`, `fault_tests/retries/original_counts_beside_superseding_write.py`
- **Expected failure.** `fault_tests/retries/original_lines_count_beside_superseding_write.py` shows what remains.
