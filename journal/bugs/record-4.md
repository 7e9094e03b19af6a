# record-4: a resumed event stream reorders confirmed positions

A model tester found it in a record of streams under faults. It is [clients-4](clients-4.md).
