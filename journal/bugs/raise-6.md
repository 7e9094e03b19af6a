# raise-6: the retry of a group's correction discards another correction

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** Both had one request, and other conflicts.
- **Fix.** An entry that only closes conflicts carries no request.
- **Test.** `corrections_with_one_request_all_apply`.
