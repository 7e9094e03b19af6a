# K84: A node whose view lacks its `writer` role answers `catching_up`

- **Found by:** A model, by reading the records of release 0.3.0.
- **State:** No bug, by reading `LocalWriter::write_operations`. It does so only if its stored chain has the role, or damage took checkpoints that may grant it. Otherwise the answer is 403.
- **The two executions:** After such damage, the lost checkpoint granted the role in one execution, and did not in the other. A 403 would be wrong in the first.
