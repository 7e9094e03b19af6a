# runbooks1: The documented backups cannot be restored after a takeover

- **Found by:** A model tester, on real processes of release 0.3.0.
- **Promise:** O8, O10 and O13: `identity.json` and `kumo.toml`, copied once, and a bundle restore a hub.
- **How it shows:** After a takeover, the hub is lost and restored from those files. The import fails with "checkpoint 5 is a takeover that this node has not accepted". No message names the code or `kumo recover accept`. The status advises a restart "to do without the rest", which gives up every entry since the takeover. The code survives only in other nodes' `kumo.toml`. A site that uses only bundles gets the same error, and its status lists no problem.
- **Cause:** Accepted codes are stored only in `kumo.toml`. The code is the hash of the refused checkpoint, but `Replicator::import_checkpoints` does not report it, and emits no `TakeoverRefused`.
- **Script:** `fault_tests/chain_recovery/backup_lacks_takeover_code.py`
- **Fix:** The refused import prints the command with the code, and the status lists the takeover. The operator accepts the code, restarts and imports again, so the documented backups are enough.
- **Rejected:** Accepting a bundle's takeovers without asking. A takeover has no signature, so whoever can edit the file would choose the hubs and admins.
- **Also fixed:** `recover accept`, `recover takeover` and `join` rewrote `kumo.toml` without its comments. They edit only the changed values, with `toml_edit`.
- **Tests:** `a_backup_restores_a_hub_whose_settings_precede_the_takeover` and `accepting_a_code_keeps_the_comments_of_the_settings`.
- **Cost:** One more restart and import for each takeover that the copied `kumo.toml` lacks.
