# record3: The site limit of a failed join later replaces that of another device

A model tester found it on 9143f610. It is what remains of [rights12](rights12.md).

- **How it showed.** An admin's laptop lost its uplink while a `tablet-7` joined for north, and the join failed. The hub then enrolled
  another device as `tablet-7` for south. When the laptop reconnected, that device was limited to north, and its offline delivery
  at south was rejected as `site_not_allowed`.
- **Cause.** `save_invitation_operations` in `crates/kumo-node/src/invitation/operations.rs` saves a plain `member.set_sites` before
  the enrolment. Only the enrolment depends on the name's key count, so the limit applies whenever it is merged. The uplink must fail
  within about one round trip of that write.
- **Script.** `fault_tests/access/failed_join_changes_member_sites.py`.
- **Fix and test.** Those of [rechecks1](rechecks1.md).
