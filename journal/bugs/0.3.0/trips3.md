# trips3: amending a receipt upwards took an earlier trip's loss

A model tester found it.

- **How it showed.** The loss of the first trip fell from 10 to 5.
- **Cause.** The fix of [parts2](parts2.md) took any recorded receipt for a later part, also one that only an amendment had recorded.
- **Fix.** Such a receipt has no stamp, and neither the draft nor the rules take it for a later part.
- **Tests.** The tester saw the script fail: `fault_tests/shipments/amended_receipt_takes_loss_of_earlier_trip.py`.
