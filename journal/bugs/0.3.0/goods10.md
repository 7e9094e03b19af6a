# goods10: a decision skipped its target's comparison with the last count

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [goods7](goods7.md).
