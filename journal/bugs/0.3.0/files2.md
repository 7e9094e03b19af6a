# files2: a catalogue import ended an item's protection

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [rights4](rights4.md).
