# gaps-2: the removal that a waiver demands rejects the waiting writes

- **Found by** a model tester, on real processes.
- **Symptom:** a `guaranteed` issue of a destroyed tablet was confirmed as `writer_revoked`.
- **Cause:** that of [gaps-1](gaps-1.md); the removal was ordered first.
- **Fix:** the same. The status and the error now say to remove the member only after the waiver.
- **Tests:** `a_waiver_needs_no_answer_from_exactly_the_members_that_it_declares_destroyed`.
- **Cost:** none.
