# core5, restore12: A device that synchronized only by bundles never pruned

- **Found by:** Two model testers, on real processes of release 0.3.0.
- **How it showed:** After 1.2 million entries, it stored as much history as the hub.
- **Cause:** A device prunes only before a certified snapshot, and bundles had no manifest.
- **Fix:** A bundle has the manifest of the exporter's snapshot. The device verifies it, and builds the chunks from its own view, as after a peer's announcement.
- **Test:** `a_device_that_only_imports_bundles_prunes_its_history`.
- **Cost:** One more record in each bundle. It starts as an empty batch, which is how release 0.3.0 reads it.
- **Caused by the fix:** `recover choose-chain` and `recover follow` decoded that record as entries, and failed. Nine existing tests of `disasters` showed it, and both commands skip it.
