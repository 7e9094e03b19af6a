# rollout-3: a device shows a confirmed count as rejected, and later as applied

- **Found by** a model tester, on real processes.
- **Symptom:** a tablet without the legacy rows showed another confirmed outcome than the hub, and refused nothing. A restored hub made it final.
- **Cause:** the check for missing rows listed the conflicts that an entry names. A correction of a rejected `conflict.resolve` also reads the
  tombstone of the conflict that the resolve names.
- **Fix:** the view [takes the keys from the entry's execution](../ledger/legacy-rows.md#refusing-instead-of-guessing).
- **Tests:** `a_view_without_the_legacy_rows_refuses_exactly_from_the_first_read_of_one`,
  `a_view_without_the_legacy_rows_shows_nothing_that_a_replay_with_them_changes`.
- **Cost:** in a database that went from rules 1 to 2, a node executes confirmed entries twice until it has the choice or finds such a read.
  Its store gains local rows under the key `fa`.
