# rights19: shares did not follow the balance or the devices of their site

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [rights1](rights1.md).
