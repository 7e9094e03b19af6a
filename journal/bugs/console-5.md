# console-5: Messages about interrupted writes were false

A model tester found it. A saved correction was reported as not saved, the wrong attempt was reported as saved, and a retried write was missing from the recent writes.

**Cause.** The group routes ignored `Idempotency-Key`, the dialog assumed that its first attempt was the saved one, and an unchanged view was not redrawn.

**Fix.** The routes take the key. After a mismatch the console sends its attempts again, which saves nothing, and names the one that gets a receipt. Every write causes a redraw.

**Test.** `crates/kumo-cli/console/test/retries.test.js`.

**Cost.** None.
