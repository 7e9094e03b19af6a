# merges-4: a gateway's JSON with `id` and `status` counts as success

- **Found by:** A model tester.
- **Symptom:** `member remove` exits 0 and reports a pending removal after a gateway answers
  `200 {"id":"request-17","status":"login_required"}`.
- **Cause:** `fetch_object` checks only that the fields exist, and `describe_change` treats each status but `confirmed`
  as pending.
- **Fix:** None. The bug is open; there was no time for an attempt.
- **Test:** The tester's script `gateway_json_with_status_counts_as_success.py`.
