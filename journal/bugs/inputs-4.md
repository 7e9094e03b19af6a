# inputs-4: a forged acceptance is a conflict that nothing can close

A model tester found it on real processes.

- **Cause.** It had an instance and no source. Looking up its offer failed as `malformed`, also within each decision on it.
- **Fix, in [rules version 4](../ledger/ledger-rules-4.md).** It means no offer.
- **Test.** `conflict_of_a_forged_acceptance_without_a_source_can_be_closed`.
