# browser27: A count's line on the card contradicted its balance

A model tester found it on 2dee6307.

- **How it showed.** "Counted 70, change 0, balance 100", after a reconcile or an amendment of an earlier entry.
- **Cause.** The card is in the order of the merge, but a count's line has its variance against the shelf. Its balance lacked included movements that merged later.
- **Fix.** The console moves lines across a count by their times, if that gives the counted balance. Otherwise the line states the difference.
- **Tests.** `crates/kumo-http/console/test/mistakes.test.js`: the three tests "a count's line ...".
- **Cost and limits.** `/v1/stock-card` and `kumo stock-card` keep the order of the merge, because their cursor is a line's index.
