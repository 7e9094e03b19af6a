# ledgercheck-2: a backlog's `conflict.resolve` becomes a conflict under version 3

A model tester found it on real processes.

- **Cause.** By reading: version 1 left no tombstone, so `resolves_unknown_entry` cannot tell a second resolve from that of an applied entry, whose goods only a conflict can show. No quantity is wrong.
- **State.** Open. No fix was tried before [rules version 3](../ledger-rules-3.md) was frozen.
