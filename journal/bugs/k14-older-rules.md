# K14: a retry after a wipe counts twice under older rules (open)

- **Found in** the project's records.
- **Symptom:** a wiped, restored or damaged node saves a retry again. Ledger rules from version 3 on reject it as a
  duplicate. Earlier rules, and applications without `attach_request`, apply it.
- **Cause:** their entries do not carry the idempotency key, so its only copy is on the lost disk.
- **No fix exists** for those entries: the node cannot tell a retry from a second, equal write.
- **Test:** `known_issue_a_retry_after_a_wipe_is_saved_again`, expected to fail.
