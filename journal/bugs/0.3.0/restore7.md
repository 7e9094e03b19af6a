# restore7: A wiped hub accepted `trust-disk` after a refused backup directory

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** With one increment missing, the hub confirmed an empty history.
- **Cause:** The command failed before any request.
- **Fix:** After any failure on its own side, the command posts an empty bundle. See connectors17 for its effect.
- **Test:** `crates/kumo-cli/tests/interface/known_losses.rs`: `an_import_that_cannot_open_its_files_keeps_a_wiped_hub_from_trusting_its_disk`
