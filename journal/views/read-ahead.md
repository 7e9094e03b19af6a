# Loading checkpoints ahead of the view

## Problem

When [every camp returned](../merge/where-the-time-goes-0.5.0.md), the median hub's view thread ran for 25 s and waited for a core for 12 s, in a confirmation of 44 s.
The core thread's 28 s misled: in a profile of 15 hubs on one machine, about half of its time was the cost of a round, which falls as rounds get longer.

A hub then replayed 3.9 million entries of such a merge from its history, on four cores. Its view thread spent:

| Stage | Share | Needs the rows |
| --- | --- | --- |
| Decoding packs, and ordering them | 12% | No |
| Declaring keys | 11%, and the decoding of each entry's fields | No |
| Reading rows | 17% | Yes |
| The rules | 22% | Yes |

## Options

Each is one run of that replay, beside builds on the other cores.

| Option | View thread, s | Peak RSS, MiB |
| --- | --- | --- |
| Before; two runs | 6.3; 7.3 | 123; 115 |
| **A second thread loads one step ahead** | 4.7, and 1.9 on that thread | 143 |
| Also a cache of 48 MiB instead of 16 | 4.3 | 175 |
| Also steps of 131,072 entries instead of 65,536 | 4.9 | 151 |

**Wrong guess:** that a hub needs a larger cache or larger steps. A twentieth of the operations name another site, so each step reads most pages of the view anyway.

A job starts only while the view lags, and a worker that reaches a job before its thread has started it loads the checkpoints itself.
So a node with one core, or one that keeps up, does no more work than before.

## Left

In the same replay, the posting index took 13 s, which is twice the view. No function has over a fifth of that: it decodes each entry four times, runs the rules again, and merges its runs.
That was [replaced by traces](../ledger/execution-traces.md).

## Reading rows ahead

The job now also hashes the entries, interns their keys and reads their rows, from the view as it was when the job started. The worker then writes the changes that it has made
meanwhile into that table, which takes 3% of its time.

In a return of 4 million operations to 3 hubs, one run each, the view's thread fell from 7.6 to 4.9 CPU seconds, and the loading thread rose from 1.5 to 3.8. The second run also has the traces.
So it saves no CPU time, but the longest thread takes 1.2 µs per entry instead of 1.9.

A view that keeps up starts few jobs. With 12,000 logs on separate machines, it was 80% busy and loaded four fifths of its rows itself. Its batches were then small, and each read many pages.
