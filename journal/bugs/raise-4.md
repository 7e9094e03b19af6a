# raise-4: a delivery of version 2 is accepted again after the raise

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** Its fingerprint only set a flag.
- **Fix.** It is `not_found`, as under version 2, until the waybill has another offer.
- **Test.** `delivery_of_version_2_is_not_accepted_again_after_the_raise`.
