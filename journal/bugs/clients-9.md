# clients-9: `write --json` drops `possibly_saved`

- **Found by** a model tester.
- **Symptom:** a saved write had the same error object as an unsaved one.
- **Cause:** the command parsed and printed only `code` and `message`.
- **Fix:** it prints the whole error, and sets the field itself when a write gets no response. See [K22](k22.md).
- **Test:** `a_write_whose_result_stays_unknown_reports_its_idempotency_key`.
- **Cost:** none.
