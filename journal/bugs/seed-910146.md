# A write was refused because of a corrupt view store

A model reported that seed 910146 failed with this refusal. The seed passes on f6605d9. Its trace still has the refusal: the
simulator corrupts a node's view store, one write gets a storage error, and the next one succeeds. That matches the case that
35e2e71 made the checker accept, where the store is replaced between the request and its reply. The system is unchanged.
