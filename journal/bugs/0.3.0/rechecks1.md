# rechecks1: A failed join later moves a working device to another site

- **Found by:** A model tester, on real processes of a build with the fix of [fixes4](fixes4.md). Release 0.3.0 passes the script.
- **Promise:** An invitation with `--site` limits its own device to that site ([rights12](rights12.md)).
- **How it shows:** An admin's laptop invites `tablet` for `north`. Its uplink fails just before the join, which ends with "the member's limits are not in force". The hub then enrols a device as `tablet` for `south`, which works there. When the laptop reconnects, that device is limited to `north`: it writes there, and gets `site_not_allowed` at `south`.
- **Cause:** `save_invitation_operations` in `kumo-node/src/invitation/operations.rs` saves `member.set_sites` as an ordinary write while the node still reports a quorum. The write names only the member's name, and applies whenever it merges. So the race that fixes4 accepts lasts for the inviter's whole outage.
- **Script:** `fault_tests/access/failed_join_moves_working_device.py`
- **Fix:** Under rules 6, `member.set_sites` records a key: the one that joins, or else the one that its writer saw under that name. The name's row has a limit for each key. An invitation's limit also records the one that it replaces, so a late one does not move the same key after a second join. Every attempt saves its own operation, since the idempotency key would have repeated such a rejection for ever.
- **Rejected on paper:** The name's count of keys, which two joins of an unused name share. A comparison with the name's row alone, which an invitation without sites does not change.
- **Tests:** `site_limits.rs` in the ledger tests: `late_limit_of_a_failed_join_moves_no_device`, `limit_applies_to_the_key_that_its_writer_saw_or_else_to_the_name`. The script.
- **Cost and limits:** About 9 bytes per operation and per key. A key that `member add` gives a reused name inherits only a limit that was set while no member had that name, or under rules 5. Those rules limit names, so they keep this bug. I designed a retraction by the first inviter and dropped it: it can lift the valid limit of a second invitation, which is worse.
- **A second join without sites** still got the first invitation's limit, if that merged later. The device now says that it may have tried before, and the inviter then binds the name's present limit, or none, to its key. The late limit no longer matches, and is rejected. That costs such a join one more confirmation. `failed_join_limits_its_own_device.py` failed first.
