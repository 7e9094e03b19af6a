# goods-5: an unchecked issue is shown as guaranteed, and then rejected

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** The receipt and the rules had different conditions.
- **Fix.** Only an issue that its writer saw covered is guaranteed.
- **Test.** `issue_that_preceded_its_reservation_is_not_guaranteed` in `ambiguities.rs`.
