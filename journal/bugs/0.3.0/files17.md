# files17: a stocktake sheet counted twice, or not at all

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [connectors2](connectors2.md).
