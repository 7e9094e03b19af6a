# escrow-1: an inviter of an earlier release enrols an admin with a revoked token

- **Found by** two model testers, on real processes, with both releases.
- **Cause.** That inviter checks a token on its view ([consensus-5](consensus-5.md)). After `kumo rules upgrade` its view stops for good, while
  its entries name the current checkpoint count. So the hubs saw an ordinary `member add` of an admin that had seen the revocation.
- **Fix.** `kumo rules upgrade` is a 409 `old_admin` until every other admin has reported this release. The automatic raise already waited.
- **Test.** `the_rules_are_raised_only_once_every_admin_has_reported_this_release`.
- **Cost.** An absent admin must be upgraded, or lose its role, before the raise. Behind a 0.1.0 relay, the command works only for the sole admin that is no hub.
- **Open.** An old inviter accepts a revoked token in the seconds in which it catches up. Its entry then has the current count too, so no hub can
  recognize it. The same holds for good if an old node becomes an admin again after the raise, or an embedding program raises the rules itself.
  Those answers are the old build's, so there is no test.
