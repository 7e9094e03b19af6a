# upgrades11: The retry of a reversal from before rules 6 was told that nothing was saved

- **Found by:** A model tester.
- **How it showed:** After a raise, a wipe and the reload of its keys, a node refused the retry without `possibly_saved`.
- **Cause:** The node had refused the operation itself, and looked up only its key. The fingerprint of a short tag needs a hash of the operation.
- **Fix:** On a node that has ever lost data, that lookup tries all 32,768 hashes.
- **Cost:** That many lookups in memory for each such refusal under a client's key.
- **Test:** `fault_tests/retries/retry_of_old_reversal_is_refused.py`, which failed first.
