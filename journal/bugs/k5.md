# K5: intact writes behind a destroyed one are never ordered (open)

- **Found in** the project's records.
- **Symptom:** damage destroys the only copy of an entry. The later entries of its log are intact, and never reach the
  order. The node reports the loss, keeps them, and answers `entry_detached` for them.
- **Cause:** a log is a hash chain with consecutive indexes, and a checkpoint confirms a prefix of it.
- **Failed attempt:** a waiver closed the log, and the node copied the rest to a new log. A model tester showed that this
  [discards](gaps-3.md), [reorders](gaps-4.md), [rejects](gaps-5.md) and [doubles](gaps-6.md) writes, and [forgets their ids](gaps-8.md),
  mostly with no report. It was undone: the old bug is reported, destroys nothing, and ends if a copy turns up.
- **What a fix needs:** heads, operations and receipts all name entries by id, so the intact entries must keep their ids. A
  checkpoint would have to confirm a log across a gap, which changes the hash chain, packs and replication on every node.
- **A waiver without effect:** a hub refuses one that would release no entry. If the state changes between that check and the
  checkpoint, the entry is still confirmed, and the request gets `waiver_incomplete` if entries still wait. Withholding the entry
  would block its admin's log. Rejecting it would change an outcome: a waiver is an empty entry, which every release shows as applied.
  If the lost entries arrived first, the waiting ones are confirmed after them, which is what the admin asked for.
- **Tests:** the `known_issue_*` tests in `log_gaps.rs` and `waivers.rs`, and `a_waiver_that_would_release_no_entry_is_refused`.
- **Rejected:**
  - Signing the same indexes again, with empty entries in the gap, is a fork if a copy turns up.
  - Relying on `duplicate` covers only writes with an idempotency key.

## A late copy reorders the node's own writes (open)

- **Found by** a model, and reproduced in the simulator.
- **Symptom:** the node's next write is confirmed with no waiver. If a copy of the destroyed entry then turns up, that entry and
  the intact ones behind it are ordered after the newer write, and can overwrite it.
- **Cause:** after a loss in the WAL, new writes follow only the attached part of the node's log.
- **Failed attempts:** following the detached end of the last log changed nothing, probably since the record of that log was lost
  with its first entry. With every detached own run as a dependency, the new write is no longer confirmed. A node cannot know
  whether a copy exists, so one bad sector would hold all its later writes until an admin's waiver. That is the common case, and
  was judged worse. A copy that follows the waiver is reordered all the same.
- **Test:** `known_issue_a_late_copy_orders_the_writes_behind_a_damaged_one_after_later_ones`.
