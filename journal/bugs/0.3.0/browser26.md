# browser26: A row that two devices had reversed claimed to omit a movement

A model tester found it on 2dee6307.

- **How it showed.** The figure was right, and the row said "saved but rejected, so the figure omits it".
- **Cause.** Every rejected entry that is no conflict set `rejected_entry`, also a void of an entry that was void already.
- **Fix.** Under rules 6, such a void sets only `decision`, whose message names a correction on two devices.
- **Rejected option.** No flag at all. Clerks who both reverse a typo probably both enter its replacement, which would then count twice with no flag.
- **Tests.** `crates/kumo-http/console/test/mistakes.test.js`: "a row that two devices have reversed does not claim to omit a movement". `a_second_reversal_flags_its_row_only_as_a_decision` in the ledger's tests.
