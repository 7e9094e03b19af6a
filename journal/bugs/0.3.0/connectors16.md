# connectors16: The printed retry of `waybill receive` and `amend` reported a failure for a saved write

- **Found by:** A model tester.
- **How it showed:** Exit 1, with `idempotency_mismatch` or `invalid_document`.
- **Cause:** The commands drafted again, from a view that the first attempt had changed.
- **Fix:** `GET /v1/idempotency-keys` returns the receipts of a key. With `--idempotency-key`, both commands print that receipt if its entry has their target and figures.
- **Cost and limits:** One new route. After a wipe the lookup finds nothing, and the command drafts again.
- **Test:** `fault_tests/retries/printed_retry_key_fails.py`
