# runbooks5: A removed hub's scheduled exports keep succeeding, without any later entry

- **Found by:** A model tester, on real processes of release 0.3.0.
- **Promise:** O10: each export adds the checkpoints since the previous one, and the directory restores the data.
- **How it shows:** A hub is removed but keeps running. Its status reports the removal, but each export to the directory adds a file and exits with 0, without a warning. The series restores a stock of 100 instead of 40.
- **Cause:** `check_export` in `kumo-replica/src/replication/bundle.rs` does not consider a removal, and skips its checks of a backup for every increment, since those pass `from_checkpoint`.
- **Script:** `fault_tests/backups/removed_hub_exports_stale_backup.py`
- **Fix:** A former hub that knows of its removal refuses every export but one from checkpoint 0. A hub that is merely cut off still exports what it has.
- **Test:** `crates/kumo-cli/tests/interface/known_losses.rs`: `a_removed_hub_exports_no_backup`
- **Regression:** A demoted hub that had pruned and was then removed could export nothing, so its offline writes could not leave by bundle. On such a node, `--from-checkpoint 0` now exports from its first stored checkpoint, and that never replaces a file with all history. The test is `a_removed_former_hub_that_lacks_old_history_exports_its_writes`.
