# T3: after any fork, every node could show writes without dependencies

- **Found by** the project's records (96b7e04, c92baaf).
- **Cause.** The exemption applied to all nodes, and took the set of staged entries from the view under test.
- **Fix.** `checker/staged.rs` derives that set from the entries' own dependencies. An entry may lack one only if its node wrote
  it and has lost data, or if the dependency is within a losing branch that this node has stored. The checker records each
  node's branches with their hashes, and a branch has lost only if the view's own chain contradicts it. Other writers' entries
  have a fixed rank. [K18](k18.md) says why the first rule, with no exemption, was wrong: it hid saved issues.
- **The fault check.** A corruption no longer excuses a node for ever, but only until a write of its running process is confirmed.
- **Tests.** Every simulator run, and `corruption_excuses_a_missing_dependency_only_until_a_later_write_is_confirmed`.
- **Damage.** In seed 1000000600601, damage took the checkpoint that had discarded a branch, and left the record of that. The node
  was right, so until its repair any checkpoint may contradict its branch.
- **Wrong first attempt.** Only the branches in a node's graph were recorded, and 2 of 1,000 seeds failed. A batch is stored whole,
  so the WAL can have a losing run that the graph never took. A restart cannot tell it from one that was shown, and keeps its
  dependants. The checker now reads those runs from a copy of the disk. It takes a branch's end from the run whose hashes it
  compares, and not from the length that the storage reports, which includes detached runs.
