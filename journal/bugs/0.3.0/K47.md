# K47: damage to both copies of a block of retired logs ends the hub's process

- **Found by:** the simulator, with seed 422015034 and `--periods` on release 0.3.0, and with 750004014 and `--periods --aged`.
- **State:** Fixed for damage to one file. Open for damage to the same block in two files.
- **Cause:** both copies were in one file, so one truncation under a running hub destroyed both. A lookup in the table of logs has no error result.
  Without the state, the hub could confirm a log's entries twice, so it panics.
- **Fix:** the second copy is the file `ID.mirror`. Each read checks both files and repairs a damaged frame, and a start completes a missing or short file.
  The frames and their version are unchanged, so the directory needs no new version. An archive of 0.3.0 gets its mirror at the first start.
- **Cost:** a block is read twice, and a new archive needs two more fsyncs. An archive of 0.3.0 keeps its inner copy, so it takes half as much space again.
- **A mistake:** the first version no longer read the last block at the start. That read had cached the simulator's small archives, so [five seeds](sweep.md) failed.
- **What remains:** if both files are damaged, the hub removes them and ends. The next start recovers the logs from the history, and `deploy/kumo.service`
  restarts it. No data is lost. About 130 call sites on several threads would need an error path, and a stopped storage needs a restart too. Recovering inside the
  lookup would read the whole history on the core thread, and stall the hub for longer than a restart, whose scan runs in the background.
- **Tests:** `a_running_hub_repairs_each_truncated_file_of_an_archive_from_the_other` and `a_start_replaces_a_missing_or_truncated_file_of_an_archive`, which failed first,
  `a_damaged_archive_of_release_0_3_0_opens_whole_and_gets_a_mirror`, and `known_issue_damage_to_both_files_of_an_archive_ends_the_process`.
