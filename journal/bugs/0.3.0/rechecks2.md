# rechecks2: A failed join limits the next device of its name

- **Found by:** A model tester, on real processes of a build with the fix of [fixes4](fixes4.md). Release 0.3.0 has it too, even if the first token is never used ([rights12](rights12.md)).
- **Promise:** An invitation's sites bind only the device that joins with it.
- **How it shows:** The inviter's uplink fails during the join of `tablet` for `north`, after the limit and before the enrolment. The error says "nothing was changed". The admin invites `tablet` again without `--site`, and that device is limited to `north`.
- **Cause:** The limit is confirmed before the enrolment, and stays if that fails. `build_limit` in `kumo-http/src/invitations.rs` lifts a limit only if a key has had the name.
- **Script:** `fault_tests/access/failed_join_limits_next_device.py`
- **Fix:** That of [rechecks1](rechecks1.md). If the same key joins with an invitation that has no sites, its inviter lifts the limit.
- **Test:** `site_limits.rs` in the ledger tests: `confirmed_limit_of_a_failed_join_binds_no_later_join`.
