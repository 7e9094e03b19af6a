# shelves-6: a corrected offer leaves its delivery with a cancelled one (open)

A model tester found it on real processes, before [rules version 3](../ledger-rules-3.md) was frozen.

- **Cause.** Only an applied offer takes a delivery back. The stock rows are flagged, but a false loss and an open handoff remain.
- **Not fixed.** Taking it at the rejection would let a rejected entry change a quantity. Taking it at the correction would make corrections depend on their order.
- **Test.** `known_issue_a_corrected_offer_leaves_its_delivery_with_a_cancelled_one`.
