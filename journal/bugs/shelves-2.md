# shelves-2: a mistyped early receipt ends a later offer

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** As in [shelves-1](shelves-1.md).
- **Fix.** A near match puts the receipt in doubt too.
