# storage-8: with a slow clock, a write waits for the whole merge (open)

- **Found by** a model tester. A write took 3 to 5 s during a merge of 2 million entries, on a device whose clock was an hour behind.
- **Cause.** Each own write is ordered before the merge, so the view executes the merge again, finally while it holds the write lock.
- **Test.** `known_issue_a_write_with_a_slow_clock_waits_for_a_whole_merge` counts the executions during one hold of that lock.
  `known_issues/manual/storage/write_waits_for_merge.py` measures the latency on real processes, by hand.
  The test also requires that the merge is published while the writes continue.
  Its first version summed all holds, and so wrongly rejected the second attempt.

## Attempts

The test merges 4,000 entries in steps of 200, with a write in each step, up to 200 writes. The base commit was d9c75b7.

| Variant | Executions in one hold | Result |
| --- | --- | --- |
| No change | 4,000 | The bug |
| Never execute under the lock | 0 | The merge appears only after the last write, and 44,200 executions |
| [Publish the merge in parts](../../experiments/split-merge) | 199 | The test's assertions and the other engine tests pass, with 28,040 executions |

The first attempt breaks the bound on a view's lag: a busy device would keep issuing from old stock.

The second is the likely fix, but is not plainly safe, and so was not merged:

- It publishes sets of entries that the graph never had, and local writes sign their heads. Its cut was not checked with
  staged writes, closed logs or withdrawn entries. A wrong cut could hide an own write, which is worse than the wait.
- It needs a write during a worker's step, which the simulator never makes.
- It discards the records of which heads are covered, so entries get more heads, and it orders the whole merge for each part.

A later timestamp would not be the node's clock. Heads that name the merge would claim that the writer had seen it.
