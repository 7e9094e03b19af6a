# raise-2: a resolve misses a count of version 1

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** Such a count has no stamp.
- **Fix.** Resolving a legacy conflict flags a row with such a count, unless that precedes it in its own log.
- **Test.** `resolution_before_an_own_count_of_version_1_requests_a_recount`.
