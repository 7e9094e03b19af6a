# Real power losses with the formats of 0.3.0

## Question

Does a power loss that drops unsynced writes lose a saved write, or change a confirmed outcome, with the mirror, the storage nonce,
the compressed view store, the posting index and compacted history?

One machine cannot answer that. `kumo check` keeps the page cache through its reboots, and the simulator's disk is our own model of a
file system. The smallest cluster that can has three hubs, two camps and the checker, each on its own machine.
