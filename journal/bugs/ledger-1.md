# ledger-1: a correction rejects a guaranteed issue

A model tester found it on real processes. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** A correction drew on the reservation as the conflict's writer.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. Corrections leave reservations alone.
- **Test.** `guaranteed_issue_applies_after_a_correction_of_an_earlier_draw` in `merges.rs`, under both versions.
