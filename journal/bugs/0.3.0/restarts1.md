# restarts1: A write counts beside its `;supersede` after a wipe

- **Found by:** a model tester.
- **How it shows:** The superseding write is only in a bundle when its device is wiped. Its retry is `retry_undecidable`, and the client retries the original, as docs/api.md says. Both count, with no flag. A regression of c0b13f60.
- **Cause:** `check_superseded_key` refuses the retry, the original has no such check, and the views do not relate the two keys.
- **Script:** `fault_tests/restarts/original_counts_beside_superseding_write.py`
- **Status:** open.
