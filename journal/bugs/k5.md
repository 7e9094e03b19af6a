# K5: intact writes behind a destroyed one are never ordered

- **Found in** the project's records.
- **Symptom:** damage destroys the only copy of an entry. The later entries of its log are intact, and never reach the
  order. The node reports the loss, keeps them, and answers `entry_detached` for them.
- **Cause:** a log is a hash chain with consecutive indexes, and a checkpoint confirms a prefix of it.
- **Failed attempt:** a waiver closed the log, and the node copied the rest to a new log. A model tester showed that this
  [discards](gaps-3.md), [reorders](gaps-4.md), [rejects](gaps-5.md) and [doubles](gaps-6.md) writes, and [forgets their ids](gaps-8.md),
  mostly with no report. It was undone: the old bug is reported, destroys nothing, and ends if a copy turns up.
- **Fix:** the [mirror](../storage/mirror.md) restores the entry. If both copies are destroyed, an admin [waives its index](../replication/waivers.md#entries-within-a-log).
- **A waiver without effect:** a hub refuses one that would release no entry. If the state changes between that check and the
  checkpoint, the entry is still confirmed, and the request gets `waiver_incomplete` if entries still wait. Withholding the entry
  would block its admin's log. Rejecting it would change an outcome: a waiver is an empty entry, which every release shows as applied.
  If the lost entries arrived first, the waiting ones are confirmed after them, and the request gets `waiver_ineffective`.
- **Tests:** `mirror.rs` and `range_waivers.rs` of the simulator, and `a_waiver_is_known_to_have_no_effect_if_the_lost_entries_arrived_after_its_check`.
- **Rejected:** relying on `duplicate` covers only writes with an idempotency key.

## A late copy reorders the node's own writes

- **Found by** a model, and reproduced in the simulator.
- **Symptom:** the node's next write is confirmed with no waiver. If a copy of the destroyed entry then turns up, that entry and
  the intact ones behind it are ordered after the newer write, and can overwrite it.
- **Cause:** after a loss in the WAL, new writes follow only the attached part of the node's log.
- **Failed attempts:** following the detached end of the last log changed nothing, probably since the record of that log was lost
  with its first entry. With every detached own run as a dependency, the new write is no longer confirmed. A node cannot know
  whether a copy exists, so one bad sector would hold all its later writes until an admin's waiver. That is the common case, and
  was judged worse. A copy that follows the waiver is reordered all the same.
- **Fix:** that dependency after all. One bad sector no longer detaches anything, and a waiver now confirms the detached writes.
- **Test:** `a_later_write_follows_the_writes_behind_a_damaged_one`.
