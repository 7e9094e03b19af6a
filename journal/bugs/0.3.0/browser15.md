# browser15: A receipt with a mistyped waybill and lot counted twice without a warning

A model tester found it on 2dee6307.

- **How it showed.** Goods accepted as lot `l14` were received again as `L14`.
- **Cause.** With different waybill names, the console required exactly equal sites, item and lot.
- **Fix.** The warning compares them without case and punctuation.
- **Tests.** `crates/kumo-http/console/test/typos.test.js`: "a receipt warns of an acceptance whose waybill and lot are both
  mistyped".
- **Matching.** For another lot or an excess, **Match with** reverses the receipt and records it again at its time, in one batch that flags the rows. A receipt of several lines must be reversed on its card. `crates/kumo-http/console/test/deliveries.test.js`: the three tests "... match 15 of lot L14 under WB-3001".
