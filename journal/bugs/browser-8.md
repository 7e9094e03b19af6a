# browser-8: Rows that were opened and closed offline vanished

A model tester found it. A handoff, reservation or task was not listed before its confirmation.

**Cause.** It is in neither view.

**Fix.** The three lists take `opened=true`, which lists what unconfirmed entries opened. The console joins that with both views.

**Test.** `crates/kumo-cli/console/test/lists.test.js`: "opened and closed".

**Cost.** Each refresh of these pages reads up to 100,000 unconfirmed entries. A handoff that a correction opened is not covered.
