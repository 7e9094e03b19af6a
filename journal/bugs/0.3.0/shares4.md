# shares4: a node acknowledged a protection that it had failed to store

Its cause, fix and test are [with those of shares1](shares1.md).
