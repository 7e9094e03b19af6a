# T3: after any fork, every node could show writes without dependencies

- **Found by** the project's records (96b7e04, c92baaf).
- **Cause.** The exemption applied to all nodes, and took the set of staged entries from the view under test.
- **Fix.** `checker/staged.rs` derives that set from the entries' own dependencies. An entry may lack one only if its node wrote
  it and has lost data, or if it follows an open log of a forked key. [K18](k18.md) says why those cases remain.
- **Test.** Every simulator run.
- **Seen since.** Seed 1000000600601 failed this check on 77dd1f8. A forked copy lost its only checkpoint to damage, and then
  showed an entry that waits for the losing branch. It was not established whether the node or the check is wrong.
  Seed 1000700474 fails it too, with no damage, just after a forked copy learns of its fork.
