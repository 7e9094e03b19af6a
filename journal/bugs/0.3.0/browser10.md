# browser10: two saves of one count added its variance twice

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [connectors3](connectors3.md).
Its browser tests are "a review that another device has saved ..." and "a count of a row that another clerk has counted ..." in
`crates/kumo-http/console/test/stocktakes.test.js`.
