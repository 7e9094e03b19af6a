# tombstones-4: a preview admin raises the rules to 2 after the hubs' upgrade

- **Found by** a model tester. A 0dcaae3 tablet then confirmed a count as applied that the hubs rejected.
- **Cause.** Deleting the tombstones under rules 1 assumes that version 2 never follows.
- **Fix.** A leader gives such an entry no effect once all confirmers, or a connected majority, have reported this release. Only confirmers
  verify effects, so every release shows the entry as rejected. Otherwise a preview hub usually remains, and supplies the rows. Remembering
  the deleted rows was rejected: preview devices write more of them afterwards, and lose them at each snapshot.
- **Failed attempt.** Hubs reported their release up to 1 s after they linked, and the script raised the rules sooner. Under rules 1 they
  now report at once.
- **Tests.** `only_the_ledger_rejects_a_raise_to_rules_version_2`.
- **Cost.** The admin's node must be upgraded first. An old hub does not vote for that checkpoint, so if the upgraded majority fails just
  then, confirmation waits for its return. `recover choose-chain` still merges such a raise from a lost chain.
