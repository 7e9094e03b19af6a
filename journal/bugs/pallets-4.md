# pallets-4: a cancellation and a near match flag the source in only one order

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** An early receipt never flagged the source of the route that it nearly matched.
- **Fix.** It does if that waybill's last offer is cancelled.
- **Test.** `cancellation_and_near_match_flag_the_source_in_either_order`.
- **Cost.** More flags.
