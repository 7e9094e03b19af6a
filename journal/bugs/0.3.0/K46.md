# K46: One entry of a release up to 0.2.0 needs unbounded memory (D29)

- **Found by:** A model, by reading the records of release 0.3.0.
- **State:** Open, and not attempted. A fix is possible: [limits-2](../limits-2.md) describes the writes that would have to spill to disk. No further such entry can be confirmed.
- **Test:** `known_issue_one_entry_that_writes_many_large_rows_takes_bounded_memory`
