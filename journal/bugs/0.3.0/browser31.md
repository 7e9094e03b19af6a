# browser31: Some movements had no Time field, and it took future times

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [browser8](browser8.md).
