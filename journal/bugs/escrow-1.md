# escrow-1: an inviter of an earlier release enrols an admin with a revoked token

- **Found by** two model testers, on real processes, with both releases.
- **Cause.** That inviter checks a token on its view ([consensus-5](consensus-5.md)). After `kumo rules upgrade` its view stops for good, while
  its entries name the current checkpoint count. So the hubs saw an ordinary `member add` of an admin that had seen the revocation.
- **Fix.** `kumo rules upgrade` is a 409 `old_admin` until every other admin has reported this release. The automatic raise already waited.
- **Test.** `the_rules_are_raised_only_once_every_admin_has_reported_this_release`.
- **Cost.** An absent admin must be upgraded, or lose its role, before the raise. Behind a 0.1.0 relay, the command works only for the sole admin that is no hub.
- **The remaining case.** An old inviter also accepted a revoked token while it caught up, and its entry then had the current count.
  Such an entry has format 1, to which the hubs now [give no effect](../replication/protocol-version.md):
  `the_first_checkpoint_raises_the_protocol_version_and_rejects_entries_of_format_1`.
