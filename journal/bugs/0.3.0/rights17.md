# rights17: a leader with a site limit reconciled nothing

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [goods3](goods3.md).
