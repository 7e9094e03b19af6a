# shares6: a device that was restored to earlier rules ignored its stored protections

Its cause, fix and test are [with those of shares1](shares1.md).
