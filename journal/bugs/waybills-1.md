# waybills-1: one doubtful trip flags every later trip of its waybill

A model tester found it on real processes. Version 3 is frozen, and keeps it.

- **Cause.** The fix of [pallets-2](pallets-2.md) made doubt about a waybill permanent. That also broke the script of [shelves-1](shelves-1.md).
- **Fix, in [rules version 4](../ledger-rules-4.md).** Counts of both sites end the doubt once no handoff or early receipt is left.
- **Cost.** One row for each waybill in doubt, and 16 bytes in the offer that ends it.
- **Tests.** `counts_of_both_sites_end_the_doubt_about_a_waybill`, and `offer_that_missed_a_refused_acceptance_stays_in_doubt`.
