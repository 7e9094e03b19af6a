# pallets-7: one late offer flags the next trip of every other item of its name

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** A near match put waybills in doubt that had no offer left to end.
- **Fix.** It marks only those with an open or conflicting offer.
- **Test.** `near_match_leaves_a_delivered_waybill_out_of_doubt`.
- **Cost.** None.
