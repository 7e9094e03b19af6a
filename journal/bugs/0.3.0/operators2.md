# operators2: a failed join limits a device that `member add` has since enrolled (open)

A model tester found it on dbf69b5f.

- **How it shows.** The inviter loses its uplink during a join for `north`. An admin adds that key without a limit. When the inviter reconnects, the device
  is limited to `north`, and its writes elsewhere are refused as `site_not_allowed` until an admin lifts the limit.
- **Cause.** The late limit is rejected only if the key's limit has changed, and `member add` writes none.
- **Options, judged by reading; none was built.** The rules see only the entry's writer, so they cannot ask whether the key was enrolled meanwhile.
  `member add` could write the present limit for the key, as a second join does, but every enrolment would then need the `writer` role and a ledger entry.
  A retraction by the inviter can lift a valid limit ([rechecks1](rechecks1.md)).
- **Test.** `fault_tests/access/failed_join_limits_added_member.py` is an expected failure.
