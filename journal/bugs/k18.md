# K18: entries that follow a losing branch leave the view (open)

- **Found in** the project's records.
- **Symptom:** an honest issue that followed a fork's losing branch leaves other nodes' views until a majority closes
  the log, so its stock can be issued again. Its own node still shows it, so nodes with equal entries differ.
- **Cause:** an entry is ordered only after its dependencies, and they were discarded.
- **No fix was tried.** A dependency names a length and no hash, so until the log is closed, a node that gets the entry
  cannot tell a discarded dependency from one in transit. Showing the entry everywhere would break causality in the
  second case, and hiding it on its own node would hide a saved write.
- **Test:** `known_issue_an_issue_that_follows_a_losing_branch_leaves_the_view`, expected to fail.
