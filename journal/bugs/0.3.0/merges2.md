# merges2: A repeated join always failed through an admin without the writer role

- **Found by:** A model tester. It was a regression of the last fix in [rechecks1](rechecks1.md).
- **How it showed:** "The member's limits are not in force", for an invitation without sites.
- **Cause:** Every repeated join added a `member.set_sites`, which this inviter cannot save.
- **Fix:** Only an inviter with the writer role adds it.
- **What remains:** After a join through such an admin, the limit of the same device's failed join can still apply when it merges. The device then has fewer sites than intended, until an admin sets them.
  That admin cannot save an operation, and the rules do not see which key is a member. A new key for each join would lose an enrolment that is still pending. No fix was built.
  `fault_tests/access/failed_join_limits_later_join.py` is the expected failure.
- **Test:** `fault_tests/access/repeated_join_needs_writer_inviter.py`, which failed first.
