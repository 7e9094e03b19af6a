# rights12: An invitation's sites bound a name, not the device that joins

A model tester found it on 2dee6307.

- **How it showed.** A stale invitation moved a working tablet to another site, a wiped inviter enrolled an unlimited writer, and
  a reused name inherited a limit.
- **Cause.** `member.set_sites` was written when the invitation was made.
- **Fix.** The inviter stores the operation in `invitations-1/`, and the token's authenticator covers it. It is saved and
  confirmed just before the enrolment ([fixes4](fixes4.md)). Without sites it lifts an inherited limit.
- **Tests.** `crates/kumo-cli/tests/interface/accounts/clerk_rights.rs`: `sites_of_an_invitation_bind_only_the_device_that_joins`.
- **Cost and limits.** One more confirmation per join. A token is void if its file is lost.
