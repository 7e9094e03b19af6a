# console16: A stocktake that Retry had saved stayed unsaved

A model tester found it on f08ab6ee.

- **How it showed.** The next sheet had the old figures.
- **Cause.** Only the dialog discarded them.
- **Fix.** The attempt names its figures, and whatever saves it discards them.
- **Tests.** `crates/kumo-http/console/test/merged_results.test.js`: "leaves no figure on the next sheet".
