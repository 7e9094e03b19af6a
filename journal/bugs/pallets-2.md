# pallets-2: closing a leftover handoff creates goods if its end was rejected without a conflict

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** Only some rejected ends put their waybill in doubt.
- **Fix.** Every step that no correction will apply does, permanently.
- **Test.** `end_that_repeats_a_dropped_end_requests_recounts`.
- **Cost.** Every later step of that waybill flags both sites.
