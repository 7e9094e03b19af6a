# ledgercheck-3: a backlog's unchecked claim or acceptance is `not_found`

A model tester found it on real processes.

- **Cause.** Not traced for tasks. By reading, a legacy acceptance by name is compared only with legacy offers. Both sites are flagged.
- **State.** Open. No fix was tried before [rules version 3](../ledger-rules-3.md) was frozen.
