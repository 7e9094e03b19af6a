# rights13: a recall ignored the amendment of an open conflict

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [history4](history4.md).
