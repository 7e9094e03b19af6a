# browser15: A receipt with a mistyped waybill and lot counted twice without a warning

A model tester found it on 2dee6307.

- **How it showed.** Goods accepted as lot `l14` were received again as `L14`.
- **Cause.** With different waybill names, the console required exactly equal sites, item and lot.
- **Fix.** The warning compares them without case and punctuation.
- **Tests.** `crates/kumo-http/console/test/typos.test.js`: "a receipt warns of an acceptance whose waybill and lot are both
  mistyped".
- **Open:** A receipt with another lot, or with more than was sent, still cannot be matched.
