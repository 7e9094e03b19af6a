# console14: A tentative figure was marked as guaranteed

A model tester found it on f08ab6ee.

- **How it showed.** After an offline amendment, a reservation of 10 read "46 guaranteed", and the merge rejected an issue of 46.
- **Cause.** The mark only needed a confirmed row.
- **Fix.** It also needs a figure of at most the confirmed one, and no tentative amendment or reversal of this device that may concern the item. That costs one read of history per redraw.
- **Tests.** `crates/kumo-http/console/test/merged_results.test.js`: "no merge rejects an issue of the guaranteed figure" and "what an issue leaves of a tentative amendment".
