# goods-2: a resolved acceptance that is entered again counts twice

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** The end of a handoff was exempt from the flag for a resolve after a count.
- **Fix.** No operation is exempt.
- **Test.** `acceptance_that_is_entered_again_after_a_count_requests_a_recount` in `ambiguities.rs`.
