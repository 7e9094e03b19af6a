# The truck merge, end to end

The components' own gains are in [packs](../codecs/packs.md), [views](../views/views.md), [view-store](../views/view-store.md),
[ordering](../replication/ordering.md), [replication](../replication/replication.md) and [transport](transport.md). This entry is about their sum.

## Baseline against the first complete version

`kumo bench merge --confirmers 3 --devices 31 --missed-operations 0`, release builds of `4afa4af` and `e019cc4`, alternately
on an idle 32-core guest. Each cell has the three runs.

| | Baseline | Complete |
| --- | --- | --- |
| Seconds until the device that stayed has merged | 0.90, 0.79, 0.79 | 1.00, 0.92, 0.87 |
| Seconds until every peer has | 1.74, 1.34, 1.15 | 1.35, 1.33, 1.24 |
| CPU seconds of that device | 0.68, 0.50, 0.47 | 0.65, 0.68, 0.59 |
| Its peak RSS, MiB | 100, 104, 102 | 78, 94, 93 |
| Truck upload, MB | 1.8, 2.5, 3.2 | 1.8, 1.8, 1.8 |
| Longest confirmation pause, s | 0.42, 0.32, 0.29 | 0.20, 0.14, 0.24 |

**The complete version is not faster.** Duplicate uploads are gone and the pause is shorter, but the device spends about
0.15 s more CPU. The likely cause is the move from the custom view store to pages in `lsm-tree`, whose commit costs 50 to
70 ms more, together with returning freed memory to the system. Neither was timed alone at this level. In this small
configuration the benchmark also starts before the setup's rows are flushed (idle RSS is 80 MiB, not 19), so part of that
flush is charged to the merge in both versions.

## 1,215 processes

28.3 s with 1.5 million missed operations and 35.1 s with 9.36 million, against a goal of 15. The whole backlog is confirmed
after 2 s. The rest is 1,170 devices at 0.68 to 0.81 CPU seconds each on 32 cores. The view engine alone takes 0.21 s on an
idle machine and 0.29 s with all cores busy, so more than half of a device's time is outside it, or is contention.

Profiles of fleet devices, on a machine too loaded for timings:

| Run | View thread | Core thread | Network thread | Of which signature checks |
| --- | --- | --- | --- | --- |
| 135 processes, 14 s | 55% | 35% | 11% | about 22% |
| 315 processes, 117 s | 25% | 60% | 15% | about 35% |

Certificates cost time per second of the run, not per operation, so a slow merge gets slower. A majority's signatures are now
verified as one batch, which the prototypes measured at 17 against 36 microseconds each; its gain in the merge was not timed
alone.

## Where a device's time went

A call-graph profile of 153 processes that saturate 8 cores, which is half the density of 1,215 on 32. Milliseconds per
process: view thread 521, core thread 203, network thread 80, snapshot builds 26. The view thread's share:

| Stage | Before | After | Floor, from the prototypes |
| --- | --- | --- | --- |
| Read and decode packs | 55 | 39 | 26 |
| Order | 17 | 18, now with 1.2 heads per entry instead of 0.3 | 11 |
| Declare, intern and sort keys; hash entries | 88 | 38 | 65 |
| Read rows from the store | 88 | 52 | 131 with one row per value |
| Apply | 37 | 24 | 15 |
| Build the layer | 31 | 13 | |
| Flush and compact inside the merge | 85 | 0 | 19 |
| All of the view thread | 521 | 249 | |

"After" is before the page size was doubled. Other jobs shared the caches, and the same binary varied by a factor of 1.5
within an hour. So each change below was timed with `view_benchmark merge` against its predecessor **at the same time**, 16
processes of each on the same 8 cores, twice. Cells are median CPU milliseconds, and only a row's two figures compare.

| Change | Apply | Flush | Cost |
| --- | --- | --- | --- |
| No LZ4 on pages | 331 to 319; with 16,000 entries per batch 492 to 443 | 93 to 63 | The standard view takes 9.1 MB on disk, not 4.9 |
| Prefetch instructions in stages, in place of loops of dummy loads; `get_bytes` prefetches its log's next entries; the change tracker appends instead of indexing by slot | 319 to 241 | | A small dependency |
| Packs decoded column by column in groups of 128 | 241 to 232 | | |
| Pages merged by copying bytes, with partitioned indexes | 238 to 243 | 67 to 50 | |
| Dependencies checked only at the top of the tournament, with 1.7 heads per entry; timed together with mimalloc | 325 to 303; ordering alone 55 to 31 in two profiles | | |
| Pages of 8 KiB, not 4 | 209 to 179; with 1,000 per checkpoint no change | 30 to 26 | A point read scans twice as much |

Three faults that only the profile of real processes showed:

- **The flush ran inside the merge.** The 2 s of quiet before it were counted from the start of the last batch, and on a
  saturated machine a batch takes longer than that. They are now 4 s, counted from when the worker is idle. That moves about
  35 ms (flush and compaction) to after the merge, where the benchmark's CPU figure does not count it.
- **`lsm-tree` pins nothing of an ingested table**, whatever its policy says, so each lookup in an uncompacted table read and
  hashed the whole index. Partitioned indexes and filters bound that.
- **An idle view kept three copies on disk**, because the published view held the tables that compaction had replaced.

The wait between batches of a busy stream now grows from 40 to 500 ms, as an eighth of the stream's age. A fixed 100 ms was
too long for a merge on a LAN, and meant 300 passes over the store on a field link. It was not timed alone.

## The allocator

Local writes waited up to a second on a saturated machine. The guess was the view's write lock. Traces showed 584 of 600
lock waits in glibc's arena locks, held by the descheduled view thread ([core thread](../replication/core-thread.md)). mimalloc frees across
threads without a lock.

| Allocator, in one simultaneous run | Apply, ms | Peak MiB |
| --- | --- | --- |
| glibc, before the ordering change above | 325 | 36 |
| mimalloc | 299 | 49 |
| **mimalloc, remapping buffers from 256 KiB** | 303 | 37 |
| mimalloc, purging at once | 318 | 31 |

It cost idle memory: 42 MiB after heavy writing, because each thread keeps its own empty pages. Each now releases them before
it waits, which gave 22 MiB in a lighter run. 15 of those are the binary's pages, which all nodes of a machine share.

## The sum of the changes

Three runs each with 1,215 processes and 9.36 million missed operations, against one run before. The benchmark became harder
meanwhile: its backlog has four days of timestamps and 1.4 heads per entry, so 2.45 MB to upload instead of 1.9.

| | Before | After |
| --- | --- | --- |
| `lan`, s | 35.1 | 18.0, 16.0, 17.4 |
| `field`, s | 58.4 | 46.7, 46.5, 45.3 |
| A device's CPU on `lan`, s: view, core, network | 0.81 in all | 0.35, 0.03, 0.015 |
| Local write p99 on `lan`, s | 1.3 | 12.8, 10.7, 6.8 |

**The write latency got worse.** Reads did not, and the sync threads used no CPU, so writes probably wait for the shared disk: the
fan-out now takes 5 s, and every device syncs its 2.4 MB of packs in that time. Early finishers also flush 10 MB of uncompressed pages
each. Neither was traced. Runs on 6 or 8 cores, with a quarter of the devices or fewer on the disk, mostly had a p99 of 44 to 308 ms.

The small merge against `baseline`, alternately on an idle machine, each with its own benchmark (0.8 and 1.45 heads per entry):

| | Baseline | Now |
| --- | --- | --- |
| Seconds until the device that stayed has merged | 0.80, 0.68, 0.59 | 0.56, 0.59, 0.55 |
| Seconds until every peer has | 1.53, 1.37, 1.22 | 1.05, 1.15, 1.30 |
| CPU seconds of that device | 0.54, 0.40, 0.36 | 0.41, 0.33, 0.41 |
| Its peak RSS, MiB | 89, 103, 110 | 45, 46, 44 |

Only the memory and the confirmation pause (0.28 to 0.08 s) differ by more than the baseline's own range.

Two workloads that nothing was tuned to were verified with 34 processes, at the same time on 8 loaded cores. With uniform keys of
70 bytes and notes in five scripts, the view thread took 0.8 s and an operation 17.5 bytes. With key-value rows of which 2% have 3 to
40 KB, it took 1.8 s and 129 bytes, and a truck device peaked at 352 MiB.

## A view of realistic size

The fleet's merge cost a device 0.41 s, and the same merge with nothing missed 0.31 s. Part of the difference is heads, and part is the
[open tasks in the view](../views/view-store.md#filters-and-a-skip-index). `callgrind` counted about 5,400 instructions per operation, with no
function above 650. Timed as above, alone:

| Change | Apply, ms | Peak MiB |
| --- | --- | --- |
| Varints of valid entries read as one word; prefetches per 12 entries instead of per slot; no per-entry buffers in the ordering | 301 to 282 | |
| Steps of 50,000 entries instead of 100,000 (the limit is now 65,536) | 328 to 319 | 46 to 35 |

## The fleet's `lan` merge got slower

The changes above, and those to syncing, pacing and snapshot jumps, were each timed on a smaller case. **Their sum was first run at full size
after all were merged, and it is worse.** Each row is another idle guest, so the rows were not alternated, and guests differ by a third in CPU time.

| Commit | Until every peer has merged, s | The fleet's p99, s | A device's view thread, s | A truck device's, s | Write p99, s |
| --- | --- | --- | --- | --- | --- |
| `6247aba`, before | 18.0, 16.0, 17.4 | 16.8, 14.7, 16.2 | 0.38, 0.33, 0.35 | | 12.8, 10.7, 6.8 |
| `0829ee5` | 45.7, 25.9, 27.7 | 20.5, 15.4, 14.9 | 0.45, 0.35, 0.32 | 0.78, 0.67, 0.65 | 12.8, 6.1, 9.0 |
| `ce1c387` | 29.8 | 22.6 | 0.48 | 0.81 | 5.0 |
| `f8adcc0`: no flush or compaction right after a jump | 44.7, 29.4 | 23.0, 17.2 | 0.48, 0.38 | 0.76, 0.70 | 12.0, 7.5 |

The view's gains in the component benchmark do not show here. The last truck device now ends 7 to 25 s after the fleet, not 1 s. With 600 devices on 16
cores that lag did not appear, but the thread states showed what follows the merge: the fleet's flush writes 1.5 GB/s for more than 12 s, and
nearly every view thread sits in `fsync`. A truck device needs twice the CPU time of the others, so it is the one still merging when that begins.

**Wrong guess:** that the flush and compaction right after a jump were the syncs that it waits for. Removing them changed nothing. Not yet tested: the
install's own commit, a flush while a partial round's reorder is deferred, the flush that now runs before the next batch, and the deferred syncs of the
setup's history. Confirmation before the merge also slowed, from 0.2 s at p99 in two of three runs to 2 to 15 s, which points at the last of these.

The small merge against `baseline`, alternately, on `ce1c387`: every peer has merged after 0.69, 0.67 and 0.64 s, against 1.40, 1.29 and 1.20. For the
device that stayed, 0.52, 0.57 and 0.47 s against 0.88, 0.62 and 0.56, which overlap.

## Tried without gain

| Attempt | Result |
| --- | --- |
| Transparent huge pages | 346 to 404 ms with glibc, 349 to 381 with mimalloc |
| Never returning memory between batches | 237 to 244 ms |
| One batch of 240,000 instead of two | 168 to 169 ms, and 59 MiB instead of 35. Page faults cost what the second pass over the store does. |
| Fat LTO with one code generation unit | 179 to 184 ms, 1 MB less code, and a build several times as long |
| A scheduler slice of 40 ms instead of 4, or of 1 | 328 to 314, and 323, which is within the noise |
| Keeping each entry's parsed payload between declaring and executing | 275 to 281 ms together with the skip index, and 7 MiB more |
| A hash index on each large layer, in place of the galloping search | 135 to 200 ns per operation under sustained writes: the search walks memory in order, and the index does not |

## Not tried

- Resolving a pack's dictionaries straight to slots. By the profile it would save at most 200 ns per operation over the
  changes above, and every `Application` would have to read columns as well as bytes.
- Decompressing a pack once on a device. The core thread does so to check its hash, which covers the content so that it does not depend on
  the version of zstd, and the view does so again: 7 ms each.

## Wrong guesses

- Raising the priority of one benchmark would give usable timings on a shared machine. It did not: a run that takes 3.3 s
  alone took 14 s.
- A store written for the view was the only way to the CPU goal. Pages in the library read as fast; they lose on commits.
- Dummy loads are as good as prefetch instructions. They overlap misses with each other, but not with work: the processor
  cannot retire past them.
- Certificates and the store would stay the largest costs. What remains is flat; no function has more than a tenth.

## Adaptive codecs and QUIC at full size

163 machines, as in [the figures of 0.2.0](../releases/performance-0.2.0.md#method). `merge_seconds` of every run:

| Build | Rich | Standard |
| --- | --- | --- |
| 0.1.0 | 101.9, 104.7, 102.1; 104.0 failed on a full disk | 51.1, 55.9, 57.1 |
| 168d97c | 58.2; failed, because the relay replaced its base snapshot in mid-download | |
| bb98f59 | 43.1; invalid, because the shaping ended early | 30.5 |
| 7c75cfc's product code | 44.7, 52.6, 51.1 | 30.2, 31.5, 32.3 |

- Two more runs of bb98f59 overlapped the rich one, so only their bytes count: the truck at a hub (15.8 s), and concurrent writers (35.1 s).
- The last rich run ended within about a second of the end of the shaping, after its download.
- On standard data, 98% of the download arrived at 22.7 s with bb98f59, and at 28.5 to 29.1 s afterwards, which makes the truck the last to finish. The cause is not known.
- The first confirmation came no earlier than in 0.1.0. It probably waits for a signed run of every log of a sync group.
- The idle wait now ends by its timeout. Idle hubs use about 1.5% of a core, and QUIC heartbeats cost about twice those of TCP. A reading of 3 to 7% was probably
  the verification's history reads, and was wrongly taken for a timer loop.

## 0.2.0 at full size

92db9d0 against 0.1.0 on 163 machines, in the order of the runs. All verified.

| Round | Standard, 0.1.0 | Standard | Rich, 0.1.0 | Rich |
| --- | --- | --- | --- | --- |
| 1 | did not start | 28.85 | did not start | 42.70 |
| 2 | 53.16 | 29.56 | 105.75 | 41.81 |
| 3 | 52.83 | 29.25 | 104.40 | 42.06 |

- In round 1 the hosts of 0.1.0 lacked `--rules-version 1`.
- Standard data misses 28 s in the camps: the hubs finish at 27.5 to 28.3 s, and the last camp 1.3 to 1.6 s later.
- With the same processes packed on 24 machines, 36b7eff took 29.2 s. On 14 machines with no rate limit for camps, 1f49144 took 27.65 s. A rich run
  there filled a disk with 112 devices in its setup.
- On six machines, a first round of the failover cases was stopped before its verification (no fault 27.0, leader 27.0, hub 30.1, relay 33.6 s), and in one
  later run no hub lost power (26.8 s). The runs without BBR did not start, because the benchmark took the warning about BBR for a failure; that is fixed.
