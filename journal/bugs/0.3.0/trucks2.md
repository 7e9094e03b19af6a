# trucks2: an acknowledgment took a loss that its writer never saw

It has the cause and the fix of [trucks1](trucks1.md).
