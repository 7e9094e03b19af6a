# shelves-11: a counted early receipt ends the wrong offer, or none

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** The fix of [shelves-1](shelves-1.md) ignored quantities.
- **Fix.** A receipt with the offer's quantity is kept. Matching a counted one with another quantity flags both sites, though its loss is still booked.
- **Test.** `offer_that_takes_a_counted_early_receipt_requests_recounts`.
