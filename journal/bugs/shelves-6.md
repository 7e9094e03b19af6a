# shelves-6: a corrected offer leaves its delivery with a cancelled one

A model tester found it on real processes. Version 3 is frozen, and keeps it.

- **Cause.** Only an applied offer took a delivery back. The stock rows were flagged, but a false loss and an open handoff remained.
- **Fix, in [rules version 4](../ledger/ledger-rules-4.md).** The rejected offer copies the delivery at its position, which changes no balance. Its correction removes the original, and a resolve drops the copy.
- **Limit.** The original stays if another conflict accepts the cancelled offer. Otherwise the two corrections would not commute.
- **Test.** `corrected_offer_takes_its_delivery_from_a_cancelled_one`.
