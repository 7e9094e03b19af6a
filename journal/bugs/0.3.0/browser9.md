# browser9: a count on a long-open sheet was relative to its opening

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [files6](files6.md).
The console must send `occurred_at`, which is not part of that fix.
