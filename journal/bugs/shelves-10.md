# shelves-10: two trucks of one waybill book a false loss

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** An offer took the oldest early receipt, whatever its quantity.
- **Fix.** It prefers one with its own quantity.
- **Test.** `offer_takes_the_early_receipt_with_its_quantity`.
