# depots-2: a duplicate erases a true loss

A model tester found it on real processes, before [rules version 4](../ledger/ledger-rules-4.md) was frozen.

- **Cause.** It moved an acceptance to a handoff that had ended.
- **Fix.** A duplicate moves nothing, as under version 3.
- **Test.** `retry_that_saw_an_ended_handoff_keeps_a_true_loss`.
