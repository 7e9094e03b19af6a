# pallets-3: a counted early receipt silently ends the next offer of equal quantity

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** An offer that was saved with `precheck=false` and rejected left its waybill out of doubt.
- **Fix.** That of [pallets-2](pallets-2.md). If the first offer was never written, the records equal those of a late offer, and nothing flags.
- **Test.** `receipt_of_a_refused_offer_requests_recounts_at_the_next_offer`.
- **Cost.** That of pallets-2.
