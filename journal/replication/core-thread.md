# The core thread: what it waits for, and what moved off it

"Idle" is a 32-core EPYC guest with a release build. "Loaded" is 6 cores of a shared machine with the `fast` profile, where
only CPU times and large differences mean anything.

## What a local write waited for

The write p99 was 1,316 ms with 1,215 processes on 32 cores. 203 processes on 6 cores have the same density. Timers around each
step of a write, with the thread's CPU time and run-queue delay from `/proc/thread-self/schedstat`, split the wait. `perf` on
`futex` and `sched_switch` named the locks.

| Cause | Evidence, loaded | Fix |
| --- | --- | --- |
| glibc's arena locks, held by the descheduled view thread | With the view at `SCHED_IDLE`, the slowest 5% of slow messages took 490 ms with 0.2 ms of CPU and 0.3 ms of run-queue delay. 584 of the core's 595 lock waits were in `malloc`. | mimalloc, whose frees from another thread take no lock |
| Run-queue delay | A write has about eight wake-ups, and each waited for a view thread's slice to end. | A longer slice for background threads, so that the others preempt them |
| Closing removed files | The core slept 355 times in `blkdev_issue_discard`. | Removed WAL segments are closed in a job. Not timed alone. Other files followed; see below. |
| The shared disk | The slowest 5% of syncs took 38 to 50 ms, of which 2 to 5 ms was run-queue delay. | None |

**Wrong guess:** the view's write lock. At most 11 of the 595 waits were on any `parking_lot` lock, so it is unchanged.

Scheduling options with mimalloc, idle. Four clusters of 203 processes ran at once, each on 6 cores, **on one disk**. Cells have
runs 1 and 3 in milliseconds. In run 2 all four had a write p99 of 3.5 to 3.7 s while their reads were unaffected, which points
to a stall of that disk.

| View thread | Write p50 | Write p99 | Read p99 | Merge, s |
| --- | --- | --- | --- | --- |
| Nice 10, default slice | 11.3, 13.4 | 66, 86 | 11, 18 | 10.2, 8.2 |
| **Nice 10, 4 ms slice** | 5.0, 7.2 | 51, 75 | 15, 16 | 10.3, 8.4 |
| Nice 19, 4 ms slice | 3.0, 2.6 | 46, 65 | 15, 9.6 | 10.3, 7.8 |
| `SCHED_IDLE` | 2.6, 2.4 | 50, 65 | 6.6, 4.9 | 11.9, 9.3 |

The two lower priorities win the median, and lose in robustness: next to one busy process of the same scheduling group, the view
would get 1.4% or 0.3% of a core instead of 10%, and an unprivileged thread cannot raise its priority again. No option moves the
write p99, which is the disk's. A 0.1 ms slice for the core and network threads instead had about the same median as the long slice on the
loaded machine, and three to four times as many steps over 3 ms.

In those runs a device's core thread took 0.016 to 0.025 s for the whole merge, against 0.17 s at the start (loaded, 15 hubs,
33 s). Its cost is per message, and with 15 hubs over a third of it is the certificate. The gain is therefore mostly from pacing
checkpoints on every link ([replication](replication.md)), and from having 2 signatures per certificate in that run instead of 8.
Caching the confirmers' decompressed keys (13% of a check) and keeping the marker open (3% of the thread) were not built.

## The stall with 1,215 processes

With the whole fleet on one disk, a write took 2.6 s at the median and 8.7 s at p99, and confirmation paused for 8.8 s. The runs in this
section are `kumo bench merge --missed-operations 0 --backlog-batch 8 --backlog-rate 1000`, release builds, on otherwise idle 32-core guests
whose file system is ext4 with `discard` and no journal.

**Wrong guess:** that the disk's bandwidth was the limit. Kernel stacks showed about 1,000 sync threads in the block layer's write throttle
(`wbt_wait`) or behind a shared inode-table buffer, while the disk was 3% busy and served about 400 writes per second. Every device synced
its history 5 s after the merge's first checkpoint, and so at the same moment. The likely mechanism is that the burst made the throttle
shrink its queue, after which each slot was held by a woken thread that still waited for a core.

| Change | Write p50, ms | Write p99, ms | Longest confirmation pause, s |
| --- | --- | --- | --- |
| Before (one run, on another guest of the same kind) | 2,555 | 8,666 | 8.75 |
| A connected device syncs checkpoints on demand, or after 30 to 60 s; no directory sync per snapshot chunk | 8.0, 8.7, 7.8 | 1,128, 221, 177 | 1.29, 0.90, 0.91 |
| The same with timers, and a 0.3 ms slice for the core, sync and compute threads (one run; 7.8 and 310 without it) | 10.3 | 1,683 | |

The two changes of the second row were not timed apart, and the runs were not alternated with the old build. A write, a vote and a
snapshot wait for the same data as before. The cost is that a device that loses power while it reaches a hub may have to fetch a minute of
checkpoints again, not 5 s. A random delay around 5 s was not tried: 2.8 GB in a few seconds would still keep the disk busy.

The view's flush had relied on the periodic sync, and now asks for one. The first version asked again after every batch, because the next
checkpoint was applied before the flush looked again. The flush now runs before that batch.

Timers around each step of the core thread and each sync then split the remaining slow writes:

| Cause | Evidence | Fix |
| --- | --- | --- |
| `advance` slept on many devices at once, late in the merge | 0.3 to 2.7 s, with about 4 ms of CPU and 5 ms of run-queue delay. No stack was taken. By reading, `advance` closed removed files in three places, and each close discards blocks. The likeliest is the capture that a newer certified snapshot makes obsolete, which keeps replaced tables. | Captures, pruned history and unused chunks are closed in a job. Not timed alone. |
| The disk, during those discards and while devices that finished early flush 10 MB each | Single syncs of 50 to 500 ms, with no run-queue delay | None. Devices do not share a disk in the field. |
| The fan-out, when 1,170 core threads compete at the same priority | One message took 209 ms, of which 197 were run-queue delay | None |
| Wake-ups among 37 runnable view threads per core | The median of 8 ms; syncs of 10 to 13 ms with 9 ms of run-queue delay | None. The shorter slice did not help. |

**The standard merge still stalls.** The short form above was a poor proxy for it. With 9.36 million missed operations, all of these changes
(`0829ee5`) and three runs each:

| Links | Write p50, ms | Write p99, ms | Longest confirmation pause, s | Write p99 before, median, ms |
| --- | --- | --- | --- | --- |
| `lan` | 2,713, 50, 373 | 12,780, 6,063, 9,030 | 7.0, 2.2, 4.2 | 10,684 |
| `field` | 5.7, 4.6, 3.9 | 160, 565, 422 | 0.49, 0.76, 0.76 | 446 |

So the p99 gained nothing measurable there. Those `lan` runs were not traced, and are not like the earlier ones: the last truck device
finished 10 to 25 s after the fleet, so the measured period includes the fleet's flushes and compactions, about 20 MB on each of 1,170 devices.
That is the first suspect, and spreading or shrinking those writes is the next step. Measure it with the standard merge.

## Returning memory

Three mechanisms returned freed memory. Each was switched off alone, in the `fast` profile on a loaded machine, one run each.

| Switched off | Idle RSS of a device that wrote 200,000 operations, MiB | Anonymous memory of devices that joined: range of deciles, MiB |
| --- | --- | --- |
| Nothing | 33 | 3.8 to 6.6 |
| The core and network threads' release of empty pages | 40 | |
| The job threads' release before a long wait | 33 | 3.9 to 6.5 |
| The view thread's forced collection | 35 | 5.9 to 8.6, with the job threads' release off too |

The job threads' release was removed. In the last column's runs 17 MiB of each process were the binary's pages, which all nodes of a machine
share, so idle RSS mostly follows the size of the binary: 15 MB of code, much of it generic instantiations. Optimizing the command-line and
discovery libraries for size would save under 1 MB by their symbols' sizes, and was not built.

## Verifying and packing in jobs

A hub's core thread verified, ordered and packed in turn. Three kinds of work on 4,096 entries or more are now jobs:

- Decoding and verifying a batch. The driver keeps each link's bulk messages in order and holds their receive permits meanwhile,
  so the replica needs no queue and no new limit.
- Encoding a pack. The leader drafts up to four checkpoints ahead and sets `parent` and `pack_hash` when the earlier packs are
  done. Followers encode up to four proposals at once.
- Completing a partial pack, which blocked a truck device's writes for about 50 ms per checkpoint.

The simulator lowers the threshold to one entry in half of its processes. `Replica::set_min_job_entries` with a large value gives the
single-threaded design, which is the "off" column.

| Three runs each | Off | Jobs, first version |
| --- | --- | --- |
| Idle, 34 processes on 16 cores: backlog confirmed, s | 0.48, 0.57, 0.52 | 0.74, 0.53, 0.55 |
| The device that stayed has merged, s | 0.66, 0.98, 0.72 | 0.98, 1.21, 0.91 |
| A hub's core thread, CPU s | 0.34, 0.33, 0.36 | 0.31, 0.21, 0.18 |
| Idle, `bench throughput --operations 2500000`, thousands per second | 306, 334, 324 | 297, 288, 280 |

**The first version was no faster.** The estimate had been 100 ms less, but the upload itself takes 0.25 to 0.4 s, and 30 truck devices
completed packs at the hubs' priority on the same cores. The second version runs that work at the view's priority unless the node has
subscribers, and gives the hubs' jobs the default slice.

| Three runs each, alternately | Off | Jobs, second version |
| --- | --- | --- |
| Loaded, 34 processes: backlog confirmed, s | 1.45, 1.48, 1.90 | 0.97, 0.71, 1.96 |
| Idle, 34 processes on 16 cores: backlog confirmed, s | 0.80, 0.79 | 0.53, 0.68 |
| The device that stayed has merged, s | 0.97, 1.09 | 0.73, 0.78 |
| Idle, throughput, thousands per second | 357, 346, 373 | 326, 333, 347 |
| A hub's core thread there, µs per operation | 1.19, 1.18, 1.12 | 0.39, 0.37, 0.36 |

One idle merge of each design printed no result within that script's 32 s limit, which is about the length of a run; the cause was not
checked. The "off" times differ between the two sessions by as much as the designs do, so the merge's gain is uncertain.

Jobs stay on. They cost 4 to 9% of the throughput where 23 processes share the cores, but on a hub with cores of its own the core thread is
the limit, and they cut its work to a third. They also keep votes and local writes from waiting behind a pack.

Smaller checkpoints would shorten the pipeline's tail, in which the leader and then the followers each encode the last 65,536 entries.
They were not tried, because they cost bytes on every uplink.

## Sustained throughput

All 23 processes of `kumo bench throughput` apply every operation, so 500,000 per second on 32 cores leaves 64 µs of CPU per operation
in total, and 2 µs on any one thread.

| Stage | Where | Floor from the prototypes, µs | Times | Total, µs |
| --- | --- | --- | --- | --- |
| Generate, parse, evaluate, sign, encode, format receipts | The writer and the benchmark | About 5, measured | 1 | 5 |
| Decode and verify | Hubs | 0.11 + 0.15 | 15 | 3.9 |
| Order and pack | Hubs | 0.05 + 0.2 | 15 | 3.8 |
| Confirm and store | Hubs | 0.02 | 15 | 0.3 |
| Decode, order, apply, read and commit rows | Every view | 1.05 | 23 | 24 |
| Sum | | | | 37 |

The first profile (loaded, 41,000 per second) had 136 µs: views 57, snapshot builds 38, core threads 28, network 6.5, the benchmark 5.
Running jobs at nice 19, and then incremental and rarer builds ([snapshots](../views/snapshots.md)), removed the second item. Idle, the nodes now take 63 µs and reach 333,000 per second. Views
take 33 µs of that (1.3 per hub and 1.7 per device, more than a quarter of it looking rows up), and verifying and packing 13 against a floor of 7.
The goal needs both to shrink, or all 32 cores busy: the writers' window keeps 21 busy.

A second profile (loaded, 3 hubs) of the verifying and packing threads was flat: SHA-256 12%, the value dictionaries 8%, splitting entries into
columns 6%, literals 5%, reading columns 4%, and no other function above 4%. Removing the dictionaries' cost entirely would save about 3% of
the total, so nothing was changed.

**Wrong guess:** that hubs need a larger view cache. 256 MiB of cache and 128 MiB of unflushed rows, against 16 each, cut the view
threads' CPU time by 8% and left the rate at 228,000 against 227,000 (loaded, 5 hubs, one run each). Hubs keep the default.

## A hub's graph in a fleet-wide return

`cargo run --release -p kumo-order --example fleet_return` gives one graph 2 million entries from 150 camps of 8 devices that write in turns, with
393,216 unconfirmed at a time. Each cell is one run on a loaded machine, in nanoseconds per entry. Each row includes the rows above it.

| Change | Insert | Draft (longest call) | Check as a follower | Spill job |
| --- | --- | --- | --- | --- |
| Before | 903 | 880 (78 ms) | 351 | 783 |
| Hold a batch's operations in one pass over dense tables | **214** | 855 | 340 | 811 |
| A hub keeps 64 MiB of entries in memory, and effects are derived only from logs with other entries than operations | 196 | **489** (41 ms) | **273** | **0** |

- Nearly every entry of a camp waits for one in another run. Each wait went through three ordered sets and changed the shared log table.
  The pass runs once per batch: resuming it after each anchor would, by estimate, cost more than it saves where anchors are 56 entries apart.
- The admission window did not fit into 32 MiB, so a hub spilled in every large return.
- Before these runs, drafting, voting and committing each hashed a log from its confirmed end to the checkpoint's. A pipeline of six checkpoints hashed
  25,000 entries for 3,000. A batch now remembers the hashes within its runs, so each entry is hashed once.
- A batch of over 1,024 entries was relayed as it arrived, even with one signature per entry, as in an imported bundle. On fast uplinks, hubs then
  spent 82% of their CPU time on the compute threads, mostly in verification, at 51 bytes per operation. Such runs are now merged first.

Still on the core thread, and growing with the tail: holding spilled entries whose dependencies arrive late, and examining the tail again after a fork or a fast-forward with anchors.
