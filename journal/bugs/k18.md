# K18: entries that follow a losing branch leave the view

- **Found in** the project's records.
- **Symptom:** an honest issue that followed a fork's losing branch leaves other nodes' views until a majority closes
  the log, so its stock can be issued again. Its own node still shows it, so nodes with equal entries differ.
- **Cause:** an entry is ordered only after its dependencies, and they were discarded.
- **Fix:** a node that stored the losing branch knows which entries wait only for it. It keeps them in its view, after the held entries
  and before its own staged writes. They stay staged, so nothing anchors or confirms them early.
- **Test:** `an_issue_that_follows_a_losing_branch_stays_in_the_view`.
- **Cost:** until the log is closed, that view differs from one of a node that never had the branch. Such a node cannot tell a discarded
  dependency from one in transit, and has never shown the entries.
- **No fix exists** for a node that shows its own writes without a dependency that its disk lost. The bytes are gone, so it could only
  hide saved writes, and issue their stock again, or refuse to work offline.
  `known_issue_a_damaged_device_shows_its_write_without_the_entry_that_it_followed` shows that.
- **Checkers:** the simulator now derives the staged entries of a view from their heads, and permits one only for lost data or an open
  forked log. Convergence requires every saved staged write in its node's view. A forked node's write may stay unconfirmed only if its key
  was removed. A node that was once damaged may still fail a request at any later time, since the simulator does not track which damage
  is still unread; its whole history must be readable at the end.
