# console-13: History dropped its newest entries

A model tester found it. The last 50 entries exceeded 32 MiB.

**Cause.** A page that ended at the size limit was taken for the whole range.

**Fix.** The console reads on until it has the range.

**Test.** `crates/kumo-cli/console/test/lists.test.js`, which shortens the node's pages instead of writing 32 MiB.

**Cost.** None.
