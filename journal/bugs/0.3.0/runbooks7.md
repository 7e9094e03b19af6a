# runbooks7: A courier's bundle lifts the guard of a partly imported backup

- **Found by:** A model tester, on real processes of release 0.3.0.
- **Promise:** O12: after a truncated bundle, a wiped hub refuses `trust-disk` until the whole bundle is imported or the hub restarts.
- **How it shows:** The import of a backup is cut halfway. A second operator imports a site's older bundle. `trust-disk --accept-data-loss` now succeeds, and the hub confirms over the rest of the backup: the stock is 100 instead of 40. The whole backup is then refused as another chain.
- **Cause:** `Readiness::finish_import` in `kumo-replica/src/local_log/readiness.rs` clears `PartialChain` after any whole bundle with a checkpoint, also one that ends before the partial chain. Every export has a checkpoint.
- **Script:** `fault_tests/backups/courier_bundle_ends_unfinished_restore.py`
- **Fix:** On a hub, a whole bundle ends an unfinished import only if it reaches the checkpoint count that the unfinished one states in its second record. The command states that of a directory from its file names. A hub that has lost data stores the count, so a crash keeps the guard, and only a shutdown ends it. A bundle that the chain refuses states nothing.
- **Cost and limits:** Release 0.3.0 imports such a bundle, but by reading its `recover choose-chain` refuses it. A single file of an earlier release states no length. Truncated, it has the same bytes as a truncated copy of any older bundle that ends after the cut, so that bundle still ends its import. A directory that lacks a numbered file is refused before any upload, and states nothing either.
- **Test:** `crates/kumo-cli/tests/interface/known_losses.rs`: `an_older_bundle_does_not_finish_the_import_of_a_backup`, `a_bundle_that_ends_after_the_truncation_of_a_backup_does_not_finish_its_import`, `a_bundle_that_ends_within_a_damaged_series_does_not_finish_its_import`, `only_a_shutdown_abandons_an_unfinished_import`
