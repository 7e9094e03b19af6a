# runbooks4: A demoted hub's scheduled export replaces the backup with a file that cannot be restored

- **Found by:** A model tester, on real processes of release 0.3.0.
- **Promise:** O9: an export replaces `FILE` only with a complete bundle, and fails if history is missing.
- **How it shows:** A hub loses the `confirmer` role, and its scheduled `kumo bundle export FILE` continues. Once it has pruned, the export exits with 0 and replaces the backup of 23 MiB with 8 MiB. The restore fails with "checkpoint 60 does not follow the 0 checkpoints of this node".
- **Cause:** `check_export` in `kumo-replica/src/replication/bundle.rs` requires all history only of a present confirmer. By reading, `check_replacement` (the fix of restore4) does not catch it, since it compares only the last checkpoint of the old file.
- **Script:** `fault_tests/backups/demoted_hub_replaces_backup.py`
- **Fix:** Without `--from-checkpoint`, the command does not replace a bundle that starts at checkpoint 0 by one that does not.
- **Test:** `crates/kumo-cli/tests/interface/known_losses.rs`: `a_pruned_node_does_not_replace_a_backup_that_has_all_history`
