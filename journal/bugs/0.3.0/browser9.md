# browser9: a count on a long-open sheet was relative to its opening

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [files6](files6.md).
Its browser test is "a figure includes the movements between the opening of its sheet and its entry" in
`crates/kumo-http/console/test/stocktakes.test.js`.
