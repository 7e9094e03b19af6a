# browser-5: A mistyped waybill with a loss counted twice without a question

A model tester found it. 30 were sent as WB-17, and 29 accepted as WB17. Accepting WB-17 asked nothing.

**Cause.** Shipments with different names were similar only with equal quantities.

**Fix.** Quantities are not compared, and names are compared by their letters and digits.

**Test.** `crates/kumo-cli/console/test/previews.test.js`: "a mistyped waybill with a loss".

**Cost.** The console also asks about a different truck with the same sites, item and lot.
