# runbooks7: A courier's bundle lifts the guard of a partly imported backup

- **Found by:** A model tester, on real processes of release 0.3.0.
- **Promise:** O12: after a truncated bundle, a wiped hub refuses `trust-disk` until the whole bundle is imported or the hub restarts.
- **How it shows:** The import of a backup is cut halfway. A second operator imports a site's older bundle. `trust-disk --accept-data-loss` now succeeds, and the hub confirms over the rest of the backup: the stock is 100 instead of 40. The whole backup is then refused as another chain.
- **Cause:** `Readiness::finish_import` in `kumo-replica/src/local_log/readiness.rs` clears `PartialChain` after any whole bundle with a checkpoint, also one that ends before the partial chain. Every export has a checkpoint.
- **Script:** `fault_tests/runbooks/courier_bundle_ends_unfinished_restore.py`
- **Fix:** On a hub, a whole bundle ends an unfinished import only if it reaches the last checkpoint that the import had read. A bundle states no length, so one that ends between the cut and the end of the backup still does.
- **Test:** `crates/kumo-cli/tests/interface/known_losses.rs`: `an_older_bundle_does_not_finish_the_import_of_a_backup`
