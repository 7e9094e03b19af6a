# rights21: a recall missed a lot with an unclean stored name

A model tester found it on 2dee6307.

- **How it showed.** Empty `stock` and `outflows`.
- **Cause.** The route always cleaned the names.
- **Fix.** A recall joins the given, the clean and the stocked spellings of the lot. A site report uses the given spelling if that has stock.
- **Tests.** `names.rs` in the interface tests.
- **Cost and limits.** One search per spelling.
