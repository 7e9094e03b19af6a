# merges-4: a gateway's JSON with `id` and `status` counted as success

- **Found by:** A model tester, on real processes.
- **Symptom:** `member remove` exited with 0 after `200 {"id":"request-17","status":"login_required"}`.
- **Cause:** Only the presence of the fields was checked.
- **Fix:** Each command checks their values: an entry id and a known status, `true`, or a count.
- **Test:** `a_replaced_or_truncated_response_fails_and_keeps_the_backup`.
- **Cost:** None.
