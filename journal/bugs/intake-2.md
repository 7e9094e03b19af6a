# intake-2: the guard of a finished merge later refused all writes

- **Found by:** A model tester, on real processes.
- **Symptom:** After a restore of an older `data/`, or a new `kumo init` in the directory, a node asked for a merge that was long done.
- **Cause:** The fix of [wipes-6](wipes-6.md) moved the guard's record out of `data/`, and nothing deleted it.
- **Fix:** A write, a status request or a shutdown deletes it once the chain has the writes and the bundle is gone. `kumo init` deletes it too.
- **Rejected:** Deleting it while the bundle exists. A restored copy of the former chain also has the writes, without a merge.
- **Test:** `a_finished_merge_refuses_no_write_after_a_restore` and `a_new_database_inherits_no_record_of_unmerged_writes`.
- **Cost:** None.
