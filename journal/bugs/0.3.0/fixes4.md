# fixes4: An interrupted join leaves a site's device as an unlimited writer

- **Found by:** A model tester, on real processes of 2bcb908f. Release 0.3.0 does not have it: it came with [rights12](rights12.md).
- **Promise:** An invitation with `--site` limits its device to that site.
- **How it shows:** An admin's laptop invites a tablet for `north`. Its uplink fails once the hub has the enrolment, and `kumo join` says to repeat the command later. Until someone does, the member has no limit, even after the laptop reconnects. It gets 22 protected units at `south`, which nobody else can spend. Started with a peer's address, it writes at `south`.
- **With a slow uplink:** The join succeeds, but the member still gets that share. It returns it only when its node first runs with a link.
- **Cause:** `redeem_invitation` saves `member.set_sites` only after the enrolment is confirmed, and only within the join's request. The escrow owner treats the member as unlimited meanwhile.
- **Script:** `fault_tests/access/interrupted_join_leaves_member_unlimited.py`, also with `--trigger=slow`
- **Fix:** The limits are confirmed before the enrolment, once the inviter's view has the checkpoints that its route reports. A failed join leaves them behind: see [rechecks1](rechecks1.md). The script tests it.
