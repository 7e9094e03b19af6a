# browser25: A second partial delivery got the warning "this counts them twice"

A model tester found it on 2dee6307.

- **How it showed.** On a tablet without the dispatch, the second part of a waybill was compared with the first part's other goods.
- **Cause.** The check knew only the lines of the new receipt, so an earlier part looked like a mistyped line.
- **Fix.** A receipt's draft has `printed_lines`, and an early receipt of one of them is an earlier part. With that, no row is flagged after the merge.
- **Tests.** `crates/kumo-http/console/test/deliveries.test.js`: "the parts ... of an unmerged dispatch get no false warning and no flag", for three divisions.
- **Cost and limits.** Two equal parts still need **These are further goods**: the node cannot tell them from a second scan.
