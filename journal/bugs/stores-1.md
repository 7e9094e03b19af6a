# stores-1: the late offer of an applied acceptance ends the doubt

A model tester found it on real processes, before [rules version 4](../ledger/ledger-rules-4.md) was frozen. The sites showed 80 and 20 for 90 and 10, with no flag.

- **Cause.** An acceptance that matched a cancelled offer, or was resolved with its offer, left no open record. After both counts, its late offer passed for a new shipment.
- **Fix.** No doubt ends, as under version 3.
- **Cost.** [waybills-1](waybills-1.md) and [waybills-2](waybills-2.md) are open again.
- **Without any doubt,** an early receipt, a count of the source and a late offer also gave 80 for 90. Under version 4, an applied offer whose writer saw
  its early receipt flags a source that was ever counted. An offer whose writer saw no receipt has the bytes of a timely one, and sets no flag. Corrected offers are unchanged.
- **Tests.** `offer_that_saw_its_early_receipt_flags_a_counted_source`, `late_offer_of_an_applied_acceptance_stays_in_doubt` and `resolved_trip_that_is_written_again_after_both_counts_stays_in_doubt`.
