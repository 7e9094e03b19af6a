# depots-1: two trucks count once after a doubt has ended

A model tester found it on real processes, before [rules version 4](../ledger-rules-4.md) was frozen.

- **Cause.** A refused offer is not among the waybill's offers, so the waybill did not count as reused.
- **Fix.** It does once a doubt has ended.
- **Test.** `waybill_whose_doubt_has_ended_counts_as_reused`.
