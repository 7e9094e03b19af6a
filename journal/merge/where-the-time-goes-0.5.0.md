# Where the time goes when every camp returns, on 166 machines

A model ran `kumo bench return` [across hosts](../../docs/benchmarks.md), once for each column. [The journal of the design](overload.md#the-question-for-separate-machines) has the question.

| Virtual machines | Cores each | Processes each | Link, with an MTU of 1,500 |
| --- | --- | --- | --- |
| 15 hubs | 4 | 1 | 100 ms to each other, and 100 Mbit/s in total |
| 150 camps | 2 | 8 | 600 ms, 1% loss each way, and 2 Mbit/s each way, which also carry the benchmark's requests |
| 1 for the benchmark | 8 | 1 | Unshaped |

The machines' speeds differ by up to a factor of 2, and their cores also run the network's tunnels.

The work is 9.6 million operations of standard data, 7,677 to 383,929 per camp, each signed by itself and with a key. 2% are counts, and a period starts.
**That is harder than [the run of release 0.4.0](where-the-time-goes-0.4.0.md),** which had requests of 20 operations, no keys and no counts. Its rows took 2.7 MB, and these take 7.5 to 9.5 MB.

## The runs

Times are seconds from the heal. Every run passed the benchmark's verification, with the plain replay.

| Measure | 1: 8778e052, `fast` profile | 2: ce4bdd91, release | 3: as 2, with faults |
| --- | --- | --- | --- |
| **Every node has merged** | 103.1 | **86.1** | 115.8 |
| The links alone, for the bytes sent | 41.5 | 49.3 | 61.4 |
| Upload: 50% / 90% / last | 4.0 / 40.3 / 56.2 | 5.3 / 29.8 / 42.8 | 32.7 / 57.1 / 73.3 |
| Confirmation | 32.0 / 55.5 / 65.0 | 21.7 / 37.0 / 44.5 | 39.2 / 64.6 / 78.1 |
| Devices have merged | 100.0 / 101.5 / 103.1 | 76.4 / 79.5 / 86.1 | 109.2 / 111.1 / 115.8 |
| Longest time without a checkpoint | 1.3 | 0.7 | 7.6 |
| Leader changes; anchors | 0; 0 | 0; 0 | 4; 0 |
| Applies per entry, worst hub | 1.02 | 1.01 | 1.22 |
| Uploaded bytes per operation | 6.7 | 6.1 | 11.2 |
| A camp's download, MB: median / largest | 7.7 / 8.4 | 10.6 / 12.5 | 11.4 / 18.6 |
| Largest RSS, MiB: hub / device | 564 / 185 | 491 / 180 | 906 / 210 |
| Slowest status: hub / device | 1.2 / 29.6 | 0.45 / 8.4 | 4.3 / 15.5 |
| A fresh write to confirmed, p50 / p99 | 49 / 99 | 32 / 76 | 51 / 108 |
| The same, after its camp's backlog | 25 / 74 | 18 / 52 | 27 / 81 |
| A hub's CPU time: core thread | 54 | 28 | 47 |
| … view; network; compute | 27; 16; 15 | 25; 13; 12 | 33; 24; 13 |
| … bulk encoding | 21 | 49 | 85 |
| … indexes and the reconciler | 61 | 53 | 60 |

In run 3, eight hubs paused for 4 s at about 10 s, and the leader and six others were killed at about 26 s. Its figures omit those seven.
The benchmark's requests share each camp's 2 Mbit/s, so a device's status latency is an upper bound.
No run measured when the stock is final. In run 2, the reconciler changed 69,349 rows, but a node was still busy when the benchmark stopped waiting, 70 s after the merge.

## What stands in the way

Run 2 has two halves that barely overlap.

1. **The hubs confirm for 44 s,** at about 250,000 entries per second. A hub computes on 2.2 of its 4 cores, beside the tunnels. Its core and view threads need 28 and 25 s,
   so neither leaves room for a merge of 40 s. Indexes and bulk encoding take 100 of its 180 CPU seconds. In run 1 the core thread was the limit: a third of it
   reported an upload as interrupted while it waited for credit, and the rest held and hashed entries one by one. Both are fixed.
2. **The camps then download for 32 s more,** at their links' rate. Run 2 added intermediate snapshots, to use the idle downlinks of run 1. The median device still merged 32 s after
   the hubs, against 34 s, for 3 MB more per camp and 28 s more of a hub's bulk encoding. Probably nearly every row changes again until the last backlog is confirmed.
   Rows that are final early would overlap the halves, and need an order of confirmation by site.

The last camps were neither the largest nor confirmed last, and their downloads were ordinary. Their devices waited for a core, at the end, for seven times as long as they ran: eight share two.

A fresh write follows every entry that its node has seen, and its confirmation waits on the downlink behind rows.

The two faults added 30 s. The uploads grew from 61 to 111 MB, because a camp that changes its hub sends its waiting batches again, and eight hubs then encoded for 150 camps.
