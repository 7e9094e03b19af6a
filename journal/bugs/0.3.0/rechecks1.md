# rechecks1: A failed join later moves a working device to another site

- **Found by:** A model tester, on real processes of a build with the fix of [fixes4](fixes4.md). Release 0.3.0 passes the script.
- **Promise:** An invitation with `--site` limits its own device to that site ([rights12](rights12.md)).
- **How it shows:** An admin's laptop invites `tablet` for `north`. Its uplink fails just before the join, which ends with "the member's limits are not in force". The hub then enrols a device as `tablet` for `south`, which works there. When the laptop reconnects, that device is limited to `north`: it writes there, and gets `site_not_allowed` at `south`.
- **Cause:** `save_invitation_operations` in `kumo-node/src/invitation/operations.rs` saves `member.set_sites` as an ordinary write while the node still reports a quorum. The write names only the member's name, and applies whenever it merges. So the race that fixes4 accepts lasts for the inviter's whole outage.
- **Script:** `fault_tests/rechecks/failed_join_moves_working_device.py`
- **Status:** Open. Proposal: record the joining key or the name's count of keys in the operation, and apply it only to that member.
