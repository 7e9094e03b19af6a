# clients6: A refusal that precedes the write answered the retry of a saved one after a wipe

- **Found by:** A model tester.
- **How it showed:** A clerk's retry was 403, and that of an old amendment 409, without `possibly_saved`.
- **Cause:** Their lookup read only the disk's own records.
- **Fix:** That of [clients5](clients5.md), which needs no operations.
- **Test:** `fault_tests/retries/clerk_retry_after_wipe_is_forbidden.py`, `fault_tests/retries/old_amendment_retry_is_refused.py`
