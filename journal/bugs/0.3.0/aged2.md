# aged2: after a waiver, decisions posted nothing for a period

A model tester found it on 2dee6307.

- **How it showed.** An amendment and a reversal on counted rows were applied, and changed no balance.
- **Cause.** A gap outdated every target of its period.
- **Fix.** Under rules 6 a decision records that its target had seen every gap. The leader closes such a count's conflict too.
- **Tests.** The script `waiver_disables_amendments_for_period.py`.
- **Cost and limits.** The fix omitted pruned targets and open conflicts: see [fleet6](fleet6.md) and [fleet7](fleet7.md).
