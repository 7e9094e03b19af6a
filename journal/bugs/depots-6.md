# depots-6: a legacy correction leaves a handoff that creates goods

A model tester found it on real processes, before [rules version 4](../ledger/ledger-rules-4.md) was frozen.

- **Cause.** Its offer had no row, so no waybill was put in doubt.
- **Fix.** The open handoff of its name is. The end of any handoff of an earlier version also flags those of its rows that were ever counted,
  which `end_of_a_handoff_of_an_earlier_version_flags_the_counted_rows` shows.
- **Test.** `regression_seeds_have_no_violation`.
