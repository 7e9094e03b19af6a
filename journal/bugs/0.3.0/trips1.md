# trips1: Amending an older trip's dispatch erases the loss of another trip

A model tester found it on real processes.

- **State:** Open.
- **Severity:** Medium. A REGRESSION of 0c78b96d, silent, in plain use on one node. The build before today's changes (`kumo-start`) is right.
- **How it shows:** Three trips have one name. The first is typed as 100 for 90, the second loses 5, and the third (50) is in transit. Amending the first to 90 leaves no loss and 55 in transit, with no flag.
- **Promise:** `docs/ledger.md`, "Withdrawing a receipt's loss changes no other loss".
- **Cause:** `crates/kumo-ledger/src/rules/line_records.rs:244` gives every dispatch but `next_dispatch_id` to `previous_trip`, also an older one. The draft's amendment of the first receipt goes to the present trip, so the two halves do not cancel.
- **Script:** `fault_tests/trips/old_amendment_erases_loss_of_other_trip.py`
