# A hub's threads in a large merge

## Problem

A hub [spent about 13 µs per operation](where-the-time-goes-0.5.0.md), and its view's thread alone 2.4. Ten times the fleet needs 4 µs in all, and at most 1.5 on any thread.

## Profile

`kumo bench return --confirmers 3 --camps 50 --devices 50 --operations 4000000 --links field --uplink up_kbit=4000,down_kbit=20000`, with `perf` on one follower until the run ended.
Each column is one run on 32 busy cores. Those cores are up to twice as fast as the separate machines'. The second run has the `fast` profile and call stacks, and the first a release build.

| Thread, µs per operation | Before | After | Its largest stages afterwards |
| --- | --- | --- | --- |
| Index | 3.4 | 2.2 | [Merging runs, postings, compression](../ledger/execution-traces.md#what-is-left) |
| View | 1.9 | 1.25 | The rules 39%, reading rows 7%, building layers 10%, request keys 8% |
| Its loads | 0.4 | 0.9 | Reading rows 50%, keys 28%, packs 22% |
| Flushes | 0.25 | 0.2 | |
| Core | 1.3 | 1.2 | Votes and checks of cuts 16%, small batches 20%, steps and checkpoints for camps 17%; the rest is the cost of a round |
| Compute | 0.8 | 0.7 | Encoding each checkpoint's pack 74%, decoding and verifying batches 25% |
| Jobs | 0.9 | 0.55 | Snapshots: splitting values 36%, reading rows 24%, zstd 23% |
| Network | 1.7 | 1.7 | It grows with a hub's camps, which are 17 here |
| Syncs | 0.3 | 0.15 | |

The bulk pool is omitted. Without the network, the sum fell from 9.2 to 7.2 µs, part of it because the second run was shorter. **The goal of 4 µs is missed.**

| Change | Its own gain |
| --- | --- |
| [Postings from traces](../ledger/execution-traces.md) | 2.4 µs in a replay of history |
| [Rows are read ahead](../views/read-ahead.md#reading-rows-ahead) | None in total; 0.7 µs leave the view's thread |
| The index merges on its own thread | None in total; a third leaves the index's thread |
| Fewer allocations in packs and snapshot chunks | Not measured. They were 20% of the jobs' profile, and 7% of the compute pool's. |
| [Parallel execution](../views/parallel-execution.md) | A loss |

## Sustained writes gained nothing

`kumo bench throughput --confirmers 3 --devices 2 --operations 1000000 --items 500` on five cores, one run each, cost a hub 8.43 µs per operation before and 8.38 after, in the `fast` profile.
The index and the reconciler fell only from 2.8 to 2.3 µs, the loading thread was nearly idle, and the core thread rose from 0.85 to 1.1.

Probably those hubs execute most entries in the tail, before they are confirmed. Such entries are traced only if none needs a record, so the index would replay them. That was not profiled.
The overlay would have to keep a record with each entry.

## What stands in the way

No stage has over a tenth of the total. A hub decodes each entry from a batch, encodes it into the checkpoint's pack, and decodes that pack once for the view and once for the index.
Sharing those decodings would save about 0.4 µs. Every hub must encode the pack, since the checkpoint has its hash: 0.5 µs.

A lagging hub's peak of 795 MiB was not explained. A run that slowed one view's thread did not finish on the busy machine. The traces that wait are on disk, and the loads are at most two steps ahead.
