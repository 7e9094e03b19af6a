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

## With steps

The same machines' sizes, links and work, with one verified run for each column. Run 4 adds [steps](steps.md), [bulletins](bulletins.md), [hidden backlogs](hidden-backlogs.md),
[read-ahead](../views/read-ahead.md) and admission by the smallest backlog. Their separate gains at this size were not measured.

| Measure | 4: 53bfcf26 | 5: 08644ae8 |
| --- | --- | --- |
| **Every node has merged; the stock is final** | 87.4; 87.4 | **76.7; 85.8** |
| The links alone, for the bytes sent | 64.5 | 53.3 |
| Upload: 50% / 90% / last | 5.5 / 16.0 / 42.7 | 3.2 / 8.2 / 16.2 |
| Confirmation | 26.5 / 48.5 / 72.9 | 21.8 / 35.4 / 51.7 |
| Hubs have merged | 73.0 / 73.0 / 73.4 | 51.7 / 51.7 / 60.3 |
| Devices have merged | 77.5 / 79.0 / 87.4 | 58.0 / 65.0 / 76.7 |
| Longest time without a checkpoint | 0.7 | 0.9 |
| Applies per entry, worst hub | 1.00 | 1.00 |
| A camp's download, MB: median / largest | 14.7 / 16.5 | 11.3 / 13.0 |
| Largest RSS, MiB: hub / device | 581 / 188 | 795 / 179 |
| Slowest status: hub / device | 0.33 / 16.5 | 0.35 / 14.6 |
| A fresh write until decided, p50 / p99 | 1.9 / 52 | 2.0 / 38 |
| The same, after its camp's backlog | 1.4 / 18 | 1.4 / 21 |
| A hub up to the 90%, in % of a core: computing; sending | 218; 23 | 189; 22 |
| … in % of the time: runnable; on disk; asleep | 96; 0.2; 4 | 96; 0.3; 4 |
| A hub's CPU time: bulk; index; view and its loads; core; network; compute | 47; 44; 30; 22; 18; 12 | 33; 20; 28; 19; 14; 11 |
| A device up to the 90%, in %: computing; runnable; asleep | 11; 40; 59 | 9; 29; 71 |
| The greatest lag of a hub's view, millions of entries | 2.3 | 5.0 |

**The halves now overlap.** The median device merges 5 to 6 s after the median hub, where it needed 32. The limit of the links still adds the download to the upload, so it is no longer a lower bound.

**Run 4 was no faster,** because the hubs were slower. In the first 40 s, a hub's bulk pool took 17 to 34 CPU seconds and its view 16 to 21. Eight hubs' views lagged at times, and each then admitted one batch
every 0.75 s. Batches had become small, so the last 230,000 entries took 18 s. Run 5 has four changes for that, which were not separated:

- A lagging hub admits 20,000 entries per second, whatever the size of the batches.
- The bulk pool has a lower priority than the view.
- Hubs other than the leader pause their index during a fast merge. **That work moves past the end of the merge:** at least 30 CPU seconds, computed from run 2, during which a hub's cards and reports are slow.
- Early steps are up to 8 s apart.

**What stands in the way now:**

1. **One slow hub.** In run 5, 98% were confirmed after about 41 s. One hub's machine was much slower than the others: its view ran for 13 of the first 40 s, waited for a core for 23, and fell 5 million entries behind.
   It merged at 60 s. Steps and decisions come from a hub's own view, so the late camps and the slow decisions are probably its camps; the recording does not say which hub a camp used.
   Its camps should move to another hub, or it should forward another hub's steps.
2. **The bulk pool** still takes 17 to 34 CPU seconds of the first 40, as much as the view. Every hub encodes the same rows, in several overlapping steps.
3. **The download** of 11.3 MB takes 45 s of a camp's link. The rows once would take about 34 s, so a merge of 40 s also needs a smaller coding.

No run with faults was made with steps.

### The daily check with steps

Three alternating runs of 08644ae8 and of release 0.4.0, on 32 cores. One run of 08644ae8 [crashed](hidden-backlogs.md#a-crash-in-the-daily-check), and the host of another was busy.

| Measure | 0.4.0 | 08644ae8 |
| --- | --- | --- |
| Merged, s | 26.6; 27.1; 27.5 | 26.6; 26.8 |
| Final, s | | 29.5; 30.8 |
| CPU, s: a hub | 22.3; 29.4; 29.8 | 19.1; 20.6 |
| … a camp device | 2.9; 3.0; 3.2 | 2.8; 3.0 |
| … a truck device | 4.7; 4.9; 4.9 | 5.6; 6.2 |
| The truck's download, MB | 4.5 | 4.6; 4.7 |

A truck device got slower. That was not profiled.
