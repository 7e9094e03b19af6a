# depots-6: a legacy correction leaves a handoff that creates goods

A model tester found it on real processes, before [rules version 4](../ledger-rules-4.md) was frozen.

- **Cause.** Its offer had no row, so no waybill was put in doubt.
- **Fix.** The open handoff of its name is.
- **Test.** `regression_seeds_have_no_violation`.
