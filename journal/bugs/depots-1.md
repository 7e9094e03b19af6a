# depots-1: two trucks count once after a doubt has ended

A model tester found it on real processes, before [rules version 4](../ledger/ledger-rules-4.md) was frozen.

- **Cause.** A refused offer is not among the waybill's offers, so the waybill did not count as reused.
- **Fix.** No doubt ends, as under version 3.
- **Test.** `two_trucks_after_a_refused_offer_flag_both_sites`.
