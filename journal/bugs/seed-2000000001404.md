# Seed 2000000001404: staged entries of clones formed a cycle

- **Found by** the simulator, in 1 of about 3,800 seeds that destroy both copies of a write.
- **Symptom.** Three processes share one key, and one of them is damaged. A view fails with "equal orders have different heads
  hashes", or with entries that "follow a gap or a cycle". The view then lacks a saved write of its own node.
- **Cause.** A node whose WAL and [mirror](../storage/mirror.md) are both damaged shows the staged entries of every log of its key, and its
  writes follow them. A head names a length and no branch. A clone's entry that depends on the clone's branch of the node's log therefore
  seems to depend on the node's next write, which follows that entry. The order omits a cycle, whereas the heads hash counts it.
- **Fix.** A node starts a new log if a shown entry waits for a missing part of its present one. A view also omits every adopted or
  withdrawn entry that follows a cycle, which covers the entries that arrive after the write.
- **Rejected.** Starting a new log whenever any stored entry waits for it would let a stolen key exhaust every writer's quota of logs.
- **Tests.** `clone_cycles` in the simulator's scenarios. The seed itself no longer fails, even on the commit that recorded its trace, so the
  cause was inferred from its two messages and from that trace.
