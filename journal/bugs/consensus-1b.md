# consensus-1b: two lagging members are promoted, and one lost disk loses entries

A model tester found it. Its cause, fix and test are those of [consensus-1](consensus-1.md).
