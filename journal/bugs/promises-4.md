# promises-4: the repair of a split view makes recent history `pruned` (open)

A model tester saw this in one rolling upgrade from 0dcaae3 under rules 1, with faults. Upgraded hubs had different confirmed view hashes for
55 s. After the repair of [record-1](record-1.md), 110 device reads and one hub read of history were 410, since a snapshot has no outcomes.
No fix was tried, and it has no test.
