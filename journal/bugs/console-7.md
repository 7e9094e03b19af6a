# console-7: An open task was shown as completed

A model tester found it. A task that was released offline showed as completed in a search for its former owner.

**Cause.** A row that the filter matched only in the confirmed view was taken for a removed row.

**Fix.** The console reads the other view's row by its immutable fields.

**Test.** `crates/kumo-cli/console/test/lists.test.js`.

**Cost.** One request for each such row.
