# connectors17: Importing a wrong file stopped a rebooted hub

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** After `bundle import stock.csv`, an intact hub did not confirm until a restart.
- **Cause:** The import counted as begun before its header was read.
- **Fix:** An import that fails before a valid header blocks only a node that has lost data or has no view.
- **Cost and limits:** A truncated bundle of this database still blocks a rebooted hub, until a whole import or a restart.
- **Test:** `crates/kumo-cli/tests/interface/known_losses.rs`: `a_file_that_is_no_bundle_does_not_stop_a_rebooted_hub`
