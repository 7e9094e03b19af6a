# shelves-3: closing a delivered handoff after the recount creates goods

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** Only the stock rows stored the doubt.
- **Fix.** The waybill stores it too, and its next end flags.
- **Test.** `acceptance_of_a_handoff_that_a_guess_left_open_requests_another_recount`.
