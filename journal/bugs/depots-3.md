# depots-3: a corrected offer takes another truck's delivery

A model tester found it on real processes, before [rules version 4](../ledger/ledger-rules-4.md) was frozen.

- **Cause.** The copy ignored quantities.
- **Fix.** Only a delivery with the corrected offer's quantity is copied.
- **Test.** `corrected_offer_leaves_a_delivery_that_equals_the_cancelled_load`.
