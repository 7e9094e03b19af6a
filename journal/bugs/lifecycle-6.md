# lifecycle-6: `recover follow` erases the report of lost writes

- **Found by** a model tester.
- **Symptom:** a destroyed write was `not_found`, with no problem listed.
- **Cause:** only the idempotency records were copied to the new storage.
- **Fix:** the unacknowledged losses are copied too.
- **Test:** `a_replacement_keeps_the_report_of_lost_writes`.
- **Cost:** none.
