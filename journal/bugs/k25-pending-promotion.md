# K25: a restart drops a pending promotion

- **Found in** the project's records.
- **Symptom:** adding a hub returned a 202. After a restart of the admin's node, the new member stayed a reader.
- **Cause:** the request was only in memory.
- **Fix:** it is stored before the 202. The next process retries it behind a confirmed empty entry, so it sees every
  withdrawal first.
- **Test:** `a_pending_promotion_completes_after_a_restart_unless_it_was_withdrawn`.
- **Cost:** a new record, and an fsync before the 202. On a full disk, the record is stored once there is space.
