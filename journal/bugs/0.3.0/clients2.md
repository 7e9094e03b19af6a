# clients2: The release of an admin's lost claim removed the winning one

A model tester found it on 55247d0b.

- **How it showed.** A tablet lost its confirmed task to a clerk on an offline admin's node, with no conflict.
- **Cause.** The entry did not record that its writer had acted as the owner.
- **Fix.** Under rules 6 it does, and is then `not_owner`. That also covers an admin's own writes.
- **Tests.** `admin_role.rs`: `an_admin_that_releases_its_own_claim_removes_no_other`, which failed first.
- **Cost and limits.** Two bytes in such an entry of an admin.
