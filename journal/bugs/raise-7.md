# raise-7: `duplicate` for a write that is neither applied nor a conflict

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** Every rejection stored its request.
- **Fix.** Only a conflict does.
- **Test.** `retry_of_a_rejected_resolving_batch_is_no_duplicate`.
