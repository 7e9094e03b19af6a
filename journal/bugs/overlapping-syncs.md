# A blocking sync that overlapped a group commit

- **Found by** the simulator, in 1 of 10,000 seeds: a node reported damage to an intact WAL after a power loss.
- **Cause.** Three steps called `Storage::sync_now` while a sync job could be outstanding: storing a snapshot's retired logs, storing the legacy rows,
  and approving an admin. The job had taken the list of unsynced files, so that call skipped them, and still advanced the durable sequence and the synced
  end. A write of that job could then be acknowledged before its fsync. The overlap itself occurred in 2 of 60 seeds.
- **Fix.** Those steps call `sync_files`, which syncs every file and advances nothing. `sync_now` asserts that no job is outstanding.
- **Tests.** `a_record_that_is_synced_during_a_job_survives_a_power_loss`. With the assertion and without the fix, the fixed seeds 39 and 42 fail.
