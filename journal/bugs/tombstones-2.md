# tombstones-2: a device that synchronizes by bundles keeps a wrong confirmed stock

- **Found by** a model tester. An unlinked device was upgraded before it saw the raise to rules 2, and imported a hub's bundle. It showed
  stock 10 instead of 4.
- **Cause.** As [tombstones-1](tombstones-1.md).
- **Fix.** The choice precedes the checkpoints in a bundle.
- **Tests.** `a_device_that_only_imports_bundles_gets_the_chosen_outcomes`.
- **Cost.** One record for each 16 KiB of legacy rows.
