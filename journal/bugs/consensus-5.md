# consensus-5: a revoked invitation enrols an admin

- **Found by** a model tester, on real processes. The inviter was offline during the revocation, and the holder joined as it reconnected.
- **Cause.** The token was checked once, on the inviter's stale view. The request then waited for the catch-up and appended.
- **Fix.** `Request::EnrolMember` carries the token's key count, and the replica compares it at the append. Before that it has an
  empty entry confirmed. Relying on the checkpoint counts that peers report was rejected: a congested link or a relay reports them late.
- **Test.** `stale_changes::an_inviter_that_lacks_a_revocation_enrols_nobody` (simulator).
- **Cost.** One empty entry, one confirmation and one more round trip per `join`. An inviter that is over 7 s behind refuses.
- **A delayed enrolment.** One that was saved before the revocation, and reached the hubs after it, applied under rules 1 and 2.
  The check now belongs to the [protocol version](../replication/protocol-version.md). `a_pending_enrolment_does_not_survive_the_revocation_of_its_invitation`
  runs under those rules too.
