# trips5: An unlisted waybill that is typed in another case counts twice

A model tester found it on real processes.

- **State:** Open.
- **Severity:** Medium, silent, in plain offline use. The fix of parts15 is incomplete. `kumo-start` has it too.
- **How it shows:** The dispatch has the paper number `WB-1`. An offline tablet accepts `wb-1`, while the hub receives the shipment by its row. The row is 30 for 15, with no flag and no conflict.
- **Promise:** `docs/console.md`, unlisted goods "count once"; G20.
- **Cause:** `crates/kumo-ledger/src/rules/transit.rs:184` compares bytes. The console's `hasSameNumber` ignores case and punctuation, but only before a write.
- **Script:** `fault_tests/trips/waybill_in_other_case_counts_twice.py` (also `--name=WB1`)
