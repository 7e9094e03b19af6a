# bounds-6: one batch of deletions takes gigabytes

- **Found by** a model tester. It reaches [limits-2](limits-2.md) through the ledger's API.
