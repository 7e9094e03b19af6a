# clients9: Receipts of a removed device became `confirmed` with no event

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** `examples/follow_write.py` never ended.
- **Cause:** `set_reported_outcomes` published no event.
- **Fix:** It publishes a `reorder` without listed outcomes, after which clients read their receipts again. The example also retries its requests after a failed connection, a 429 or a 5xx.
- **Tests:** `reported_outcomes_cause_an_event`, and `removed_device_confirms_without_event.py`, which fails without the fix.
- **Cost:** None.
