# K25: a restart drops a pending promotion (open)

- **Found in** the project's records.
- **Symptom:** adding a hub returned a 202. After a restart of the admin's node, the new member stayed a reader.
- **Cause:** the request is only in memory.
- **Failed attempt:** the node stored the request before the 202, and retried it behind a confirmed empty entry. That
  revived withdrawn promotions ([clones-1](clones-1.md)), which is worse, so it was undone. A fix needs every withdrawal
  to show in the chain.
- **Test:** `known_issue_a_restart_drops_a_pending_promotion`.
