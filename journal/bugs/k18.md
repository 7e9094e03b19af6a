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
- **Checkers:** the simulator now derives the staged entries of a view from their heads, and permits one only for lost data or an open
  forked log. Convergence requires every saved staged write in its node's view. A forked node's write may stay unconfirmed only if its key
  was removed. A node that was once damaged may still fail a request at any later time, since the simulator does not track which damage
  is still unread; its whole history must be readable at the end.

## An own write without its dependency (no fix exists)

An offline device has 10 units, sees an entry `d` of another writer, and saves an issue `w` of 3. Damage then destroys each local copy
of `d`, however many it keeps, and leaves `w`.

| Execution | `d` | The stock after `d` and `w` |
| --- | --- | --- |
| First | A receipt of 5 | 12 |
| Second | An issue of 5 | 2 |

The readable bytes differ at most in hashes, and no message arrives. The device thus gives one answer in both, and cannot show `d`.

| Its view | Consequence |
| --- | --- |
| Neither entry | A saved write disappears, and its 3 units can be issued again. |
| None | It accepts no write until it reaches a peer, which may take days. That breaks P5. |
| **`w` alone** | Chosen. The view is tentative, and `kumo status` says that a dependency is lost. |

`w` still names `d`, so every other node and every checkpoint orders it after `d`.
`known_issue_a_damaged_device_shows_its_write_without_the_entry_that_it_followed` shows the limit.
