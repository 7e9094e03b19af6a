# browser9: a count on a long-open sheet was relative to its opening

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [files6](files6.md).
By reading, the console already sends the time of each figure. No browser test repeats the find.
