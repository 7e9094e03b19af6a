# goods11: concurrent amendments set no flag if one restored the quantity

A model tester found it on 2dee6307.

- **How it showed.** 96 against a shelf of 60.
- **Cause.** Concurrency was detected by comparing quantities.
- **Fix.** Under rules 6 an amendment also records the number of decisions that it saw.
- **Tests.** `late_decisions.rs` in the ledger tests: `amendment_that_missed_two_others_flags_its_row`.
- **Cost and limits.** 2 bytes per amendment.
