# clients5: The retry of a saved NDJSON body was "nothing was saved" after a wipe

- **Found by:** A model tester.
- **How it showed:** A merge had rejected one of its lines.
- **Cause:** That line left no trace in the view, so its precheck ran again, and its refusal answered the whole body.
- **Fix:** Before a keyed write is refused, the node looks for any line of it in the view and among the reloaded keys. If it finds one, the refusal has `possibly_saved`.
- **Cost and limits:** The retry gets no receipts. Under rules 5, the key of a single movement that is older than the newest 256 is not found if the refusal precedes the evaluation.
- **Test:** `fault_tests/retries/retry_with_rejected_line_is_refused.py`
