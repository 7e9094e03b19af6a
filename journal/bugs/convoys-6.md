# convoys-6: late offers of refused acceptances by name end the doubt

A model tester found it on real processes, before [rules version 4](../ledger/ledger-rules-4.md) was frozen.

- **Cause.** Such a refusal has no route, so no waybill counted its missing offer.
- **Fix.** No doubt ends, as under version 3.
- **Test.** `doubt_after_a_refused_acceptance_by_name_is_permanent`.
