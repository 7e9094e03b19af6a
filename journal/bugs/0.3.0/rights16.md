# rights16: the release of a reservation ignored whether its holder could write

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [rights3](rights3.md).
