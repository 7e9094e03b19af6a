# Where the time goes when 1,500 camps return

## The question for separate machines

How long do 1,500 camps with 42 million operations take, and what limits them? [One machine](ten-times.md) found a collapse with 300 camps, but cannot time this:
the hubs alone have 120 cores, and the camps' views need about 220 GB. The smallest cluster has 15 hubs of 8 cores, and 125 machines of 4 cores with 12 camps each.

After the changes that followed [the first run](ten-times.md#on-141-machines), does that merge end, and how slow are the writes of 1,500 connected camps during a truck's merge?

## The second run

A model ran d707987c once, on the machines of the first run. Each camp has one process behind an emulated `field` link, and eight signed logs.
The view starts with 1.35 million rows, and the camps make 280 fresh writes a second. The machines' speeds differ by up to a factor of 2, and their cores also run the network's tunnels.
The run passed the benchmark's verification, with the plain replay.

| Measure | Result |
| --- | --- |
| **Every node has merged, s** | **193.3**, where the first run had not merged after 400 |
| The stock is final, s | 208.8, with 347,309 reconciled rows |
| [The limit](ten-times.md#on-141-machines), s | 123, so the goal is 185 |
| Upload: 50% / 90% / last, s | 9.5 / 72.7 / 137.7 |
| Confirmation | 70.7 / 120.9 / 139.7 |
| Hubs have merged | 139.7 / 139.8 / 139.8 |
| Devices have merged | 173.1 / 176.0 / 193.3 |
| Confirmed and applied per second, from 10 to 130 s | 330,000, where the goal is 600,000 |
| Longest time without a checkpoint, s | 1.3 |
| Leader changes; anchors | 1; 0 |
| Applies per entry, worst hub | 1.01 |
| Uploaded bytes per operation | 13.4 |
| A camp's download, MB: median / largest | 39.5 / 41.0 |
| Largest RSS, MiB: hub / device | 2,753 / 205 |
| Slowest status, s: hub / device | 0.20 / 0.52 |
| A fresh write until decided, p50 / p99, s | 1.8 / 105 |
| The same, after its camp's backlog | 1.6 / 2.8 |
| A hub up to the 90%, in % of a core: computing; sending | 342; 73 |
| … in % of the time: runnable; on disk; asleep | 97; 0; 3 |
| A hub's CPU time, s: view and its loads; index and its merges; network; bulk; core; compute; others | 145; 132; 129; 121; 104; 52; 49 |
| A device up to the 90%, in %: computing; runnable; asleep | 15; 31; 69 |

**What stands in the way:**

1. **The download.** A camp's link is full from 5 s on, and its 39.5 MB take 165 s. The rows once would take about 30 MB. The rest is rows that several steps repeat, and the transport's overhead.
2. **A hub's single threads.** The core and the view threads each need 2.5 µs per operation, so neither allows more than 400,000 a second. With its 100 camps' steps and links, a hub spends 17 µs per operation in all,
   where the goal is 4. Faster hubs would not end this merge sooner, since the camps' links are behind throughout.
3. **The long tail** is 17 s. Only 40 camps needed over 180 s, and the last five had ordinary downloads. After the 90%, devices were runnable for 89% of the time and computed for 35%: twelve share four cores.

A hub's memory doubled since the first run. That was not profiled. The limit on the streams of following camps rose from 32 to 128 in between, and each takes up to 12 MiB.

## A truck beside 1,500 connected camps

On the same machines and build, one camp returned with 240,000 operations, while the others wrote 280 times a second. The view had only 135,000 rows, and the camp had missed few operations.
All digests were equal; the run had no plain replay.

| Measure | Result | Goal |
| --- | --- | --- |
| Every node has merged, s | 23.6 | |
| A write until confirmed, p50 / p99, s | 1.2 / 2.24 | p99 of 2.5 |
| A write until decided | 1.1 / 1.34 | |
| A hub, in % of a core: computing; sending | 40; 47 | |

No run of this size had a failed hub.
