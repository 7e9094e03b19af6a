# pruning-2: a fast-forward changes an outcome with no event

- **Found by** a model tester, on real processes. 0dcaae3 has it too.
- **Symptom:** an issue went from `applied` to `rejected`, and the `reorder` event said that it listed all changes.
- **Cause:** a checkpoint just before the snapshot had emptied the overlay, and discarding an empty overlay reported nothing.
- **Fix, test and cost:** those of [pruning-1](pruning-1.md).
