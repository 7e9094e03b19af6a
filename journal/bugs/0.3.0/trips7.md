# trips7: A retry of `kumo waybill receive CODE` fails although its receipt is saved

A model tester found it on real processes.

- **Severity:** Low. Nothing counts twice. `kumo-start` has it too. It happens with and without `--occurred-at`.
- **How it shows:** The retry with the same `--idempotency-key` exits with 1: "this device knows no open shipment". With scanned QR codes it says "has been received; amend or reverse that entry".
- **Promise:** `docs/cli.md:13` says to repeat a write with its key, and a retry gets the first receipt (`docs/api.md`).
- **Cause:** `crates/kumo-cli/src/commands/waybill.rs:139` fetches the draft, which needs an open shipment, before `find_saved_receipt`.
- **Script:** `fault_tests/retries/retried_waybill_receipt_fails.py`
- **Fix:** If the draft fails, the command prints the receipt that its key has saved for the same code, date and quantities.
- **Second fix:** The command decodes the shipment of scanned QR codes too. Their retry failed on a node that lacked the dispatch.
  `a_retry_of_a_scanned_receipt_prints_the_first_receipt` failed first.
