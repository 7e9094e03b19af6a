# pallets-5: late offers drop two receipts, and the second leftover handoff creates goods

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** The first acceptance cleared the doubt about the waybill.
- **Fix.** The doubt is permanent, and offers flag too.
- **Test.** `waybill_stays_in_doubt_after_recounts_and_deliveries`.
- **Cost.** That of [pallets-2](pallets-2.md).
