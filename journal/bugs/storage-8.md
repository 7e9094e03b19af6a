# storage-8: with a slow clock, a write waits for the whole merge

- **Found by** a model tester. A write took 3 to 5 s during a merge of 2 million entries, on a device whose clock was an hour behind.
  On a loaded machine, the view had 281,445 of them after 180 s.
- **Cause.** Each own write is ordered before the merge, so the view executed the merge again, finally while it held the write lock.
- **Fix.** The worker orders local writes at each step of a large round. If more than two parts of 16,384 unpublished entries follow
  them, it publishes those part by part. A part is a prefix of the order that has every published and every anchored entry, so it
  needs no rule of its own for closed logs or withdrawn entries. A target with staged writes is not divided, since those sort last.
- **Tests.** `a_write_with_a_slow_clock_does_not_wait_for_a_whole_merge` counts the executions during one hold of the lock, and
  requires that the merge is published while the writes continue. `check_parts` checks the parts of the orders in the tests of `kumo-order`.
- **Cost.** Only while writes are ordered before a merge: a part may be applied four times, and a write may wait for one of those.
  A part has no records of covered heads, so a write on it may name each log that has loose entries.

[parts-1](parts-1.md) and [parts-2](parts-2.md) later changed the size and the end of a part.

## Other options

| Option | Why not |
| --- | --- |
| Never execute under the lock | Tried. The merge appeared only after the last write, so a busy device would keep issuing from old stock. |
| Divide the merge after executing it once, and order all of it again for each part | Tried. It passed the test, but its ordering cost is quadratic. |
| Order local writes at every step, also in small rounds | Tried. A part and one write exceed a step, so each step undid the last one, and the round never ended. |
| A timestamp after the held entries | Not built. The writer does not clamp timestamps, and the design says that a wrong clock spreads to no other device. A cap on the shift leaves the bug for any larger difference, such as a source whose clock is years ahead. |
| Heads that name the merge | Not built. They would claim that the writer had seen it. |
