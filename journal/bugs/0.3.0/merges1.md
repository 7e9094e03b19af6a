# merges1: A repeated join always failed through an inviter of release 0.3.0

- **Found by:** A model tester. It was a regression of the last fix in [rechecks1](rechecks1.md).
- **How it showed:** A valid token was refused with "this node did not issue the token".
- **Cause:** The device sent a plain credential only after an empty response. Release 0.3.0 takes the new format for a credential, and refuses it.
- **Fix:** That refusal, whose text is the same in every release, starts the plain request.
- **Cost:** One more request. Such an inviter keeps the bug of rechecks1.
- **Test:** `fault_tests/access/repeated_join_fails_through_old_inviter.py`, which failed first.
