# restarts3: An old failed import on an intact tablet stopped confirmation after a power cut

- **Found by:** A model tester. It is a regression of [storage6](storage6.md).
- **How it showed:** All three hubs stayed `recovering`, and `trust-disk` was refused.
- **Cause:** A device without a quorum reported every failed import, also one whose checkpoints it had long had.
- **Fix:** An intact device sends no notice once its chain is longer than the bundle's.
- **Limits:** The notice remains if the device has a record of a data loss, or no checkpoint has followed the bundle's. A file of an earlier release states no
  length, so its imported part stands for it.
- **Test:** `fault_tests/backups/failed_import_on_tablet_blocks_hubs.py`
