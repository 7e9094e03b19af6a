# clients3: A write and its superseding write both counted after a wipe

- **Found by:** A model tester.
- **How it showed:** 40 in a courier's bundle and 45 under the superseding key gave 85.
- **Cause:** The remainder of [connectors11](connectors11.md).
- **Fix:** A node never supersedes a key from before its last loss.
- **Test:** `fault_tests/retries/superseded_write_arrives_after_wipe.py`
