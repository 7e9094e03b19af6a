# parts5: a late amendment of a dispatch reduced the next trip

A model tester found it.

- **How it showed.** An offline amendment of trip 1 took 10 from the transit or the loss of trip 2, which had the same name.
- **Cause.** The next dispatch deleted the record of the short receipt.
- **Fix.** It keeps that receipt and its own id. An amendment of [its dispatch](trips1.md), or of that receipt, changes the previous trip.
- **Cost.** About 50 bytes in the record of a reused line after a loss.
- **Limit, until [trips8](trips8.md).** Only one earlier trip was kept, and only if it had a loss and the next dispatch preceded the next receipt. Keeping each dispatch's id would add bytes to every routine shipment.
- **Tests.** `late_amendment_of_a_dispatch_changes_only_its_own_trip` failed first. `fault_tests/shipments/late_amendment_reduces_next_trip.py`.
