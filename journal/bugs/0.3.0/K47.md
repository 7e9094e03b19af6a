# K47: damage to both copies of a block of retired logs ends the hub's process (open)

- **Found by:** the simulator, with seed 422015034 and `--periods` on release 0.3.0.
- **Cause:** a lookup in the table of logs has no error result. Without the state, the hub could confirm a log's entries twice, so it panics.
- **What holds:** it removes the file first, and the next start recovers the logs from the history. `deploy/kumo.service` restarts it. No data is lost.
- **No fix was built.** About 130 call sites on several threads would need an error path, and a stopped storage needs a restart too. Recovering inside the
  lookup would read the whole history on the core thread.
  It would also stall the hub for longer than a restart, whose scan runs in the background. A second review reached the same result by reading.
- **Tests:** `known_issue_damage_to_both_copies_of_a_block_ends_the_process`, and for the recovery
  `the_logs_of_an_unreadable_archive_are_unknown_until_the_history_is_scanned`. The simulator still reports the panic as a failure.
- **One fault suffices:** both copies are in one file, so truncating it under a running hub destroys both, as in seed 750004014 with `--periods --aged`.
  A second file would limit this to damage of two files. That was not attempted.
