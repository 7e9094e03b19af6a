# ledger-21: correcting a duplicate acceptance delivers a later shipment

A model tester found it on real processes. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** The handoff was looked up at the correction.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. The match is stored at the rejection, and a legacy entry never means an offer of version 3.
- **Test.** `corrected_duplicate_acceptance_leaves_a_later_offer_open` in `merges.rs`, under both versions.
