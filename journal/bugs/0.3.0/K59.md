# K59: `acknowledge-loss --legacy-rows` had no effect (D17, T5)

- **Found by:** A model, by reading the records of release 0.3.0.
- **How it showed:** The command succeeded, and the hub kept waiting, in 14 of 220 runs of a test that was then made to repeat it.
- **Cause:** The hub dropped the request unless its view reported the stop at that instant. A replay, and the installation of a snapshot, clear that report for a moment.
- **Fix:** A hub keeps the acknowledgment until its view stops, and drops it only if the view passes that point or the rows become known. A device that waits for the rows answers `not_confirmer`.
- **Test:** `crates/kumo-cli/tests/interface/preview_tombstones.rs`: `a_hub_with_a_gap_in_its_history_of_the_first_rules_continues_with_an_acknowledged_loss` runs the command once. `an_acknowledgment_that_precedes_the_stop_of_the_view_takes_effect` depends on a race, and passed once without the fix.
