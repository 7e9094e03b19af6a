# rollout5: a wrong clock decided expiry

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [rights8](rights8.md).
