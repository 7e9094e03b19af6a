# bounds-2: `kumo join` fails at a round trip of 2.5 s

- **Found by** a model tester, as a regression of the fix for [consensus-5](consensus-5.md).
- **Cause.** Three round trips shared one timeout of 7 s.
- **Fix.** Each has its own. An inviter that loses its majority midway takes up to 21 s to refuse.
- **Test.** `stale_changes::an_invitation_is_enrolled_although_its_three_round_trips_exceed_one_timeout` (simulator).
