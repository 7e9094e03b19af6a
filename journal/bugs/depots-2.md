# depots-2: a duplicate erases a true loss

A model tester found it on real processes, before [rules version 4](../ledger-rules-4.md) was frozen.

- **Cause.** It moved an acceptance to a handoff that had ended.
- **Fix.** It leaves both alone.
- **Test.** `retry_that_saw_an_ended_handoff_keeps_a_true_loss`.
