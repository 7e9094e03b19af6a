# storage1: A copy from before the first catch-up was no restore

- **Found by:** A model tester.
- **How it showed:** A device that was restored from it guaranteed its share again.
- **Cause:** A copied directory counted only if it had a chain.
- **Fix:** Every copy of a directory on which a process has run counts as a restore.
- **Cost and limits:** A device that is provisioned by copying such a directory gives no guarantee until it has reached a hub.
- **Test:** `fault_tests/escrow/restored_first_disk_spends_share_twice.py`
