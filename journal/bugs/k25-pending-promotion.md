# K25: a restart drops a pending promotion

- **Found in** the project's records.
- **Symptom:** adding a hub returned a 202. After a restart of the admin's node, the new member stayed a reader.
- **Cause:** the request was only in memory.
- **Failed attempt:** the node stored the request before the 202, and retried it behind a confirmed empty entry. That
  revived withdrawn promotions ([clones-1](clones-1.md)), so it was undone. Rules version 3 alone does not help: an admin
  on 0dcaae3 still changes members under it, and still omits the withdrawn member from its entry.
- **Second attempt:** the node searched the later checkpoints for an entry that might hide a withdrawal. That dropped promotions
  which nobody had withdrawn, and missed a withdrawal in a request that also changed other members.
- **Fix:** the request is stored, and ends when another entry names one of its members. Entries that omit members have format 1, and
  [no effect](../replication/protocol-version.md), so their admin sees a rejection. A request that an earlier release stored must be repeated.
- **Tests:** `a_pending_promotion_completes_after_a_restart`, `a_withdrawn_promotion_does_not_complete_after_a_restart` and
  `a_stored_promotion_completes_and_no_applied_entry_hides_its_withdrawal` (simulator).
