# K16: a forgotten decision could be repeated

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [history3](history3.md).
