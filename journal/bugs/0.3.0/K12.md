# K12: a client's key was confused with another key, or accepted with another body

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [connectors1](connectors1.md).
