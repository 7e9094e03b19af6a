# gaps-1: the only admin can neither waive nor remove

- **Found by** a model tester, on real processes.
- **Symptom:** the admin's write waited for an entry of a destroyed tablet. The waiver needed the tablet's removal, which waited for that write.
- **Cause:** a removal was the only substitute for a member's answer.
- **Fix:** `kumo log waive --destroyed MEMBER` states that fact without an entry in the order. An admin device asks a hub for the possible
  holders, so its refusal names one. No timeout can tell a destroyed device from an offline one.
- **Tests:** `an_admin_whose_own_write_waits_waives_the_log_of_a_destroyed_member_and_then_removes_it`.
- **Cost:** an admin who wrongly declares a member destroyed orders writes before their dependency.
