# connectors8: Key-value rows corrupted or stopped the SQLite export

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [connectors6](connectors6.md).
