# restarts2: The retry of a confirmed `;supersede` write is undecidable after a wipe

- **Found by:** a model tester.
- **How it shows:** The retry is `retry_undecidable` although the view has the write, and the original is a 422. A regression of c0b13f60.
- **Cause:** `check_superseded_key` tests `precedes_loss` before it looks for an attempt of the superseding write.
- **Script:** `fault_tests/restarts/retry_of_confirmed_superseding_write_is_undecidable.py`
- **Status:** open.
