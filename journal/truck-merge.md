# The truck merge, end to end

The components' own gains are in [packs](packs.md), [views](views.md), [view-store](view-store.md),
[ordering](ordering.md), [replication](replication.md) and [transport](transport.md). This entry is about their sum.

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

## Not tried yet

- A profile of an idle machine at 1,215 processes. Every profile above shared its machine.
- Delaying a device's flush until well after a merge. It would shorten the benchmark, but only move the work.
- Resolving a pack's dictionary straight to slots, instead of rebuilding entry bytes and interning their keys.
- Handling large blocks and checkpoints off the core thread, which local writes wait for.
- Write latency under saturation: the low-priority view thread can be descheduled while it holds the write lock.

## Wrong guesses

- Raising the priority of one benchmark would give usable timings on a shared machine. It did not: a run that takes 3.3 s
  alone took 14 s.
- A store written for the view was the only way to the CPU goal. Pages in the library read as fast; they lose on commits.
