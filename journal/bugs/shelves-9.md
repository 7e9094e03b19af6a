# shelves-9: a leftover handoff creates goods after the recount

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** A near match, a corrected second offer and a resolved end did not store their doubt in the waybill.
- **Fix.** They do, and the next end flags.
- **Test.** `end_of_a_leftover_handoff_requests_recounts`.
