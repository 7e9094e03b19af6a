# operator-3: wiping hubs one at a time destroys the history

A second model tester found [consensus-9](consensus-9.md).
