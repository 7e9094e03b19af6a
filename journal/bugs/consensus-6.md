# consensus-6: a delayed change demotes a hub

- **Found by** a model tester, on real processes: a pending `member add --role writer` was applied after that key's promotion.
- **Cause.** `demote=false` is checked on the admin's node, and the effects check only unseen removals.
- **Fix, from rules version 3.** An entry is rejected if a key with one of its names changed after the entry's checkpoint count, or if
  it alters a confirmer set that has changed since. No combination of the existing changes states "this key is no confirmer", and hubs of
  earlier releases must derive the same effects, so rules 1 and 2 keep the bug.
- **Tests.** `concurrent_changes` compares rules 3 with a sequential model.
  `stale_changes::a_delayed_change_does_not_demote_a_confirmer` runs it in the simulator. The `known_issue_*` tests
  in that file show this bug and [consensus-5](consensus-5.md)'s pending enrolment under rules 2. The tester's script also shows it
  with one hub of either earlier release.
- **Cost.** Of two concurrent changes of one member or of the hubs, the second is `invalid_change`.
