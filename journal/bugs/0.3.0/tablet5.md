# tablet5: A mistyped link or a lost Keystore key blocked a join

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [tablet2](tablet2.md).
