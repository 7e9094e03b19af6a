# restarts3: A failed import on an intact tablet stops confirmation after a power cut

- **Found by:** a model tester.
- **How it shows:** A tablet once refused a truncated bundle. All hubs later reboot, and its hub has lost data. Every hub stays `recovering`, and the intact ones refuse `trust-disk`. A regression of 2479eeee.
- **Cause:** `ImportNotices::advance` sends the notice of any device without a quorum, and its import state does not end once the chain has passed the bundle.
- **Script:** `fault_tests/restarts/failed_import_on_tablet_blocks_hubs.py`
- **Status:** open.
