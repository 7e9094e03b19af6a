# Parallel execution by declared keys

## Problem

A view runs on one thread, although the longest chain of entries that share a stock row is 1% of a merge.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Execute optimistically, and repeat each entry whose inputs were wrong | A twentieth of the operations name another site. One such inflow changes the input of every later entry on that row. |
| Execute by levels of the dependency graph, with a barrier after each | Consecutive entries of a log share the row of their request keys, so a batch has at least as many levels as its largest log has entries. |
| **Each thread executes some logs, and waits where a declared row comes from another thread** | [An experiment](../../experiments/parallel-execution/README.md) |

The rules also read and write rows that they have not declared. If two threads have used such a row and one has changed it, the batch is executed again serially.

## Results

`view_benchmark hub --view-only --no-traces`, on 4 million keyed operations of 150 camps, on five cores of a busy machine. Cells are µs per entry, and all include loading and flushing. The runs with one and three threads alternated.

| Threads | Elapsed | CPU time of all threads | Rows that pass between threads |
| --- | --- | --- | --- |
| **1** | **0.87; 0.99; 0.94** | **1.66; 1.80; 1.74** | |
| 2 | 1.33 | 2.96 | 120,000 |
| 3 | 1.48; 1.57; 1.27 | 3.53; 3.58; 3.37 | 158,000 |
| 4 | 1.38 | 3.93 | 177,000 |

The digests of one and three threads were equal. A seeded test with 48 histories found no difference from the reference replay, also with 90% of the operations on two rows.

It loses for three reasons:

- Batches with 36% of the entries had such an undeclared row, and were executed twice.
- Each thread copies its rows into a table of its own, and the plan and the merge of the results are serial. With those repetitions, the view's thread still took 0.53 µs of its 0.83.
- The [loading thread](read-ahead.md#reading-rows-ahead) needs about 0.7 µs, so no execution could gain more than a quarter.

One thread already applies a million entries a second on this machine, and a hub's other threads need the cores.
