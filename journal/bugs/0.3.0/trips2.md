# trips2: An amended acceptance moves to the next trip, and its loss is erased

A model tester found it on real processes.

- **State:** Open.
- **Severity:** Low to medium. A REGRESSION of 0c78b96d, in plain offline use. The row is flagged, but a count does not repair transit or losses. `kumo-start` is right.
- **How it shows:** A handoff of 50 is accepted whole, and a tablet sees that. The acceptance is amended to 45, while the offline tablet offers 45 with that name. The loss of 5 vanishes, and 50 are in transit. Any other offered quantity gives only a false `stray_receipt`.
- **Promise:** `docs/ledger.md` and the README except only two trips that are open at once.
- **Cause:** `crates/kumo-ledger/src/rules/line_records.rs:231` creates `record.acceptance` at the amendment. The tablet saw the acceptance but had no record to hash, so `record_dispatch` takes it for missed.
- **Script:** `fault_tests/trips/amended_acceptance_moves_to_next_trip.py` (also `--next=30`)
