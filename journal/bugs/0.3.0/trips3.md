# trips3: Amending a receipt upwards takes the loss of an earlier trip

A model tester found it on real processes.

- **State:** Open.
- **Severity:** Low to medium. A REGRESSION of 0c78b96d, silent, in plain use on one node. `kumo-start` is right.
- **How it shows:** Two trips with one name are received whole. The first receipt is amended from 100 to 90, and then the second from 50 to 55. The first trip's loss falls from 10 to 5, and the excess goods have no flag.
- **Promise:** `docs/console.md`, "**Amend** replaces the quantity of one line, and changes no other".
- **Cause:** `crates/kumo-documents/src/amendment/parts.rs:68` takes any other receipt in the line's record for a later part. Amending the earlier trip's receipt has put that there (`get_or_insert` in `record_amendment`). `check_later_trips` looks only for later dispatches.
- **Script:** `fault_tests/trips/amended_receipt_takes_loss_of_earlier_trip.py`
