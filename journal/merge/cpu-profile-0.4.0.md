# CPU profile of the truck merge, release 0.4.0

Runs had six Xeon cores of a busy machine without instruction counters. Figures are **measured in one run**, unless marked. Every merge verified.

The profiles are of `kumo bench merge --confirmers 3 --devices 38 --links field --missed-operations 9360000` under `perf`, and of the same with `--data field`
or `--links starlink|lan`. The rooflines and the planner's prototypes ran on a stopped hub's directory.

The **small cluster** has `--devices 7 --truck-devices 3 --backlog 80000`.

## 1. When the stock is final

| Seconds from the heal | Merged | Final everywhere | Rows whose quantity changes | Their median wait after the truck's last entry on them |
|---|---|---|---|---|
| Standard, two runs | 27.4; 29.1 | **45.2; 53.2** | 22,500; 22,700 | 19; 27 |
| `--data field` | 23.9 | 27.2 | **0** | |
| Starlink, small | 3.7 | 16.7 | 8,000 | 13 |
| LAN, small | 1.9 | 16.9 | 8,000 | 15 |

Standard data gets about 28,600 reconciled rows and 1,200 corrections, and no escrow entry. The median change is 25 units, and the longest wait 49 s. Field data gets 20 lines, so it hardly tests this.

| After the last confirmation, s | Run ending at 45.2 | Run ending at 53.2 |
|---|---|---|
| Timers | 2.2 | 5.7 |
| **Planning on one thread** | 11.1 + 2.1 | 2.2 + 13.8 |
| Writes of 128 KiB, each awaiting confirmation, and later timers | 2.8 | 3.4 |
| Delivery | 0.4 | 0.7 |

- In the slower run, planning began in mid-upload, so 11,500 rows were reconciled twice. Batches arrive about as far apart as `MERGE_END_INTERVAL`.
- A last plan rereads the flagged rows for 9 to 10 s, and writes nothing. That delays idleness, not the stock.
- A plan decodes 9.5 million postings, 6 million of them only for variances. Its result takes 146 kB coded, or 69 kB without variances.
- The thread has the lowest priority. Beside a compiler, one plan took 76 s.

| Prototype, three runs each | CPU, s | Wall, s | Result |
|---|---|---|---|
| Released planner | 11.3 | 11.3 | |
| Convert each timestamp once | 6.4 | 6.4 | Identical lines |
| Also four threads, by item | 8.0 | **2.1** | Identical lines |
| Also no variances | 3.4 | **0.93** | Identical quantities; 84 flags differ |

With the third row, shorter timers and one write, standard data was final at **37.8 and 41.0 s**. In the first run, all but two lines were confirmed at 32.5 s. Starlink took **9.6 s**. The two field merges took 34.5 and 33.0 s: in one the truck's devices were confined to two cores, and the other downloaded 6.1 MB. The prototype used the `fast` profile, and no unit test was run on it.

**Design for 1 to 2 s** (not built):

1. Trigger on the confirmation of the announced log lengths, without timers.
2. During the upload, load each flagged row's postings into memory, ordered by converted time, and append new ones from the view's execution. Only 4,000 to 5,600 reconciled rows change in the last half second.
3. Write all balances at once, at normal priority. Variances follow, which needs a rules change, and the 84 flags must wait for them.
4. Do not replay a row after its own reconcile.

Estimated: planning 0.2, confirmation 0.2, latency 0.3, bytes 0.3, applying 0.1. That is **1.7 s after the last uploaded byte**.

## 2. CPU by stage

Milliseconds per standard merge until idle, from `perf` at 199 Hz. Many stacks were incomplete, so stages are approximate. 240 ms are 1 µs per operation. Rooflines are the best of five.

| Stage | Camp device | Truck relay | Mean hub | Roofline |
|---|---|---|---|---|
| Adaptive codecs | 0 | **4,990** | 2,330 | |
| Packs | 64 | 450 | 270 | 9: zstd and BLAKE3; 34 with entries |
| Hashes, signatures | 33 | 190 | 290 | 1: BLAKE3; 39: SHA-256 chain |
| Order | 26 | 280 | 200 | 17 |
| Keys, rules | 273 | 510 | 230 | 12: table update by id; 59 by parsed key |
| Reading rows | 314 | 230 | 330 | 0 if resident |
| Rest of the view | 278 | 500 | 400 | |
| Flush, fsync | 155 | 450 | 590 | 24: writing changed rows |
| Snapshots | 0 | 340 | 2,760 | 29: encoding changed rows |
| Index, planning | 11 | 0 | **14,340** | |
| Network, benchmark requests | 391 | 1,060 | 1,700 | |
| Core thread | 172 | 410 | 1,010 | |
| Kernel, in view, core and compute threads | 237 | 920 | 700 | |
| **Total** | **1,960** | **10,320** | **25,140** | |

The leader used 41 s, 33 of them in the reconcile thread. Other hubs index for 3 to 7 s, and build four snapshots each. A second run had 20 s per hub. Execution with its flush takes 470 ms in large batches, against 1,125 for a camp's view thread.

`kumo bench throughput --confirmers 3 --devices 2 --operations 2000000` costs a hub 6.9 µs per operation: view 2.6, index 1.3, snapshots 0.9, verification and packs 0.8, disk 0.6, core 0.5, network 0.2.

### Row differences instead of execution

Cells are MB, then the receiver's CPU seconds. The zstd prototype hashes, decodes and commits to the real store.

| Operations | Coded entries: decoding + execution | Row stream: decoding | zstd difference: installed |
|---|---|---|---|
| 12,000 | 0.092; 0.11 + 0.04 | 0.039; 0.21 | 0.18; 0.005 |
| 240,000 | 1.42; 0.93 + 0.47 | **0.39**; 0.58 | 1.27; **0.034** |
| 1.2 million | 6.19; 3.7 + 1.8 | 0.90; 0.98 | 2.39; 0.065 |
| 9.6 million | 50; 29 (both extrapolated) + 15.4 | 4.15; 2.4 | 8.07; 0.23 |
| Field, 240,000 | 1.21; 1.5 + 0.45 | 0.14; 0.24 | 0.22; 0.006 |

Confirmation latency requires about one difference a second. Twenty such cost 0.8 MB as row streams, and 0.1 s to install (computed). Relays would decode them, with a codec that skips unchanged ranges. The prototype omits certification, receipts, the own site's history and rebasing.

| Redesign | Gain |
|---|---|
| **Incremental reconciler** | About 30 s of the leader's CPU |
| **Certified row differences** | A camp's view work falls about tenfold |
| Hubs retain differences in place of frequent snapshots | Up to 2.7 s per hub |
| Execution from columns | 0.3 of 2.0 µs (computed) |
| Parallel execution by key | No CPU; at most 0.4 s. The longest dependency chain has 1% of the entries. |
| Packs in place of the codec | Saves 4 µs and costs 5.2 bytes: a loss below 1.2 MB/s (computed) |

## 3. Critical paths, small cluster

Times are the end of each stage, and floors are computed durations. With all 41 processes, six cores were the limit: Starlink took 12.2 s.

| Stage | Starlink | Floor | LAN | Floor |
|---|---|---|---|---|
| Link established | 0.16 | 0.08 | 0.01 | 0 |
| Upload | 2.32 | 1.9; 1.2 if coded | 0.51 | 0.05 |
| Confirmed | 2.57 | 0.2 | 1.37 | 0.15 |
| Camps have applied | 3.08 | 0.05 | 1.47 | 0.47, overlapping |
| Meanwhile, the truck builds a base snapshot | 0.72 | 0 | | |
| Downloads a full snapshot, 7.4 MB | 1.57 | 0.6 | 0.47 | 0.05 |
| Installs it | 2.65 | 0.35, overlapping | 1.33 | 0.35 |
| Executes 276,000 entries | **3.68** | 0.04 as a difference | **1.91** | 0.04 |

The truck is last, because these stages are serial. On Starlink it also executes its tail on the obsolete view. The LAN run used 85% of the cores.

## Goals

Floors are estimates from the figures above.

| Measure | 0.4.0 | Goal | Floor |
|---|---|---|---|
| Stock final, field links, s | 45 to 53 | 29 | 27.5 |
| Merged; final, Starlink, s | 3.7; 16.7 | 2.2; 3.2 | 1.6; 2.0 |
| Merged; final, LAN, s | 1.9; 16.9 | 1.0; 2.0 | 0.6; 0.9 |
| Camp device's CPU, without requests, s | 1.6 | 0.4 | 0.12 |
| Truck device's; relay's CPU, s | 2.8; 10.3 | 0.9; 6 | 0.4; 3.8 |
| Mean hub's CPU, s | 25 | 8 | 3.5 |
| Hub's µs per sustained operation | 6.9 | 4 | 2.5 |
