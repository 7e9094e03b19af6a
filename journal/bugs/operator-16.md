# operator-16: a used invitation enrols a second key

Found by a model tester, with an inviter restored from a copy. The cause, fix and test are those of [consensus-5](consensus-5.md).
