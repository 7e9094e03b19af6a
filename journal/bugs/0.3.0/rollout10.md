# rollout10: refusals of protected stock named a remedy that did not work

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [rollout9](rollout9.md).
