# backups-8: a gateway's JSON counted as success

- **Found by:** A model tester.
- **Symptom:** `member remove` and five other commands exited with 0 after `200 {"login":"required"}`.
- **Cause:** They accepted any JSON value.
- **Fix:** Each requires the fields of the node's response.
- **Test:** `a_replaced_or_truncated_response_fails_and_keeps_the_backup`.
- **Cost:** None.
