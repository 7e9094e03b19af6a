# clones-2: an approval that took effect counts again

- **Found by** a model tester, on real processes. The fix of operator-20 had caused it.
- **Symptom:** a hub approved an admin and stopped. The role was granted and revoked. After that hub's start, one new
  approval of three restored the role.
- **Cause:** the stored approval was compared only with the present roles, and the hub got both changes together.
- **Fix:** an approval holds the number of changes that had named its member, also on disk and when it is repeated. Any
  later change ends it.
- **Test:** `an_approval_that_took_effect_while_its_hub_was_stopped_does_not_count_again`.
- **Cost:** operators must approve again after any change of that member. The record and the repeated request, which no
  release has, gain a field.
