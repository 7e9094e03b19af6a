# consensus-3: a confirmed role change changes nothing

- **Found by** a model tester, on real processes: a grant of `admin` was pending, and its revocation was `applied` with no effect.
- **Cause.** Changes that restated the node's confirmed membership were left out of the entry.
- **Fix.** A request waits for the node's own unconfirmed changes of the same names, also those of earlier processes. From rules 2
  on, nothing is left out. Rules 1 still omit, since a restated member would revert a concurrent removal there.
- **Failed attempt.** Waiting for any unconfirmed change of an earlier process blocked unrelated changes behind a staged one.
- **Tests.** `stale_changes::a_change_follows_the_unconfirmed_change_of_its_own_node` and
  `an_applied_change_that_restates_the_seen_roles_sets_them` (simulator).
- **Cost.** The second request is 409 `not_caught_up` if the first takes 7 s more. A repeated member import stores every row again, and
  under rules 2 a restated row can meet [consensus-6](consensus-6.md).
