# goods-10: correcting the acceptance of a resolved offer credits twice

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** The end of a discarded offer flagged only its source.
- **Fix.** It flags the destination too.
- **Test.** `corrected_acceptance_of_a_resolved_offer_requests_recounts` in `ambiguities.rs`.
