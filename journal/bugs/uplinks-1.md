# uplinks-1: a delayed installation keeps the old view, and serves a removed key

- **Found by** a model tester, on real processes. It is a regression of [K31's fix](k31.md).
- **Symptom:** a truck stored a snapshot from a hub that was added in its absence, and left after 10 s with its old view.
  After a restart, it sent new writes to a tablet that this snapshot removes.
- **Cause:** the installation waited for outcomes, but only a hub of the old chain could sign them. Meanwhile access
  followed the old chain and a member update, which is not stored.
- **Fix:** the snapshot's hubs may sign the outcomes. The removals of a stored snapshot apply before its installation.
- **Tests:** `a_hub_that_a_snapshot_adds_supplies_the_skipped_outcomes_at_once` and
  `a_removal_in_a_snapshot_that_awaits_installation_applies_after_a_restart`.
- **Cost:** one pass over the members for each fast-forward.
