# goods-3: a retry ends another handoff of its name

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** A duplicate was assumed to mean the same offer as the first entry.
- **Fix.** A keyed end stores its offer, which costs one row. A duplicate that saw another flags both routes.
- **Test.** `retry_that_ends_another_offer_requests_recounts_of_both_routes` in `ambiguities.rs`.
