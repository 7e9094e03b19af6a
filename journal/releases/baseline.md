# Baseline

`4afa4afd20b135a64b96899f1d3f69a7c030a0d5`, tagged `baseline`, is the first commit at which all of this
held. Later versions are measured against it.

- `kumo demo` shows one winner of the last pallet, the same conflict on all 12 peers, and a guaranteed
  offline issue of a reserved pallet.
- `kumo bench merge` merges 30 x 8,000 operations, verified, with 15 confirmers and 120 devices, and with
  all 1,215 processes.
- `cargo test -p kumo-cli --test cluster` kills the leader in mid-merge and still verifies.

## First figures

One run each, `lan`, on a 32-core AMD EPYC virtual machine that was compiling other work at a load
average of 40 to 150. Times and latencies are therefore upper bounds; bytes and memory are not affected.
The runs were made with builds from the 20 minutes before the baseline, which had no snapshots yet, so
the view and the missed work of the large run are scaled down.

| | `--devices 120 --backlog-concurrency 2` | `--items 200 --missed-operations 117000` |
| --- | --- | --- |
| Processes | 135 | 1,215 |
| View rows; missed operations | 919,803; 720,000 | 105,927; 117,000 |
| `merge_seconds` | 8.5 | 45.1 |
| `cpu_seconds_per_peer` | 0.70 | 0.43 |
| `wire_bytes_per_operation` | 11.1 | 8.5 |
| Applies per entry | 1.01 | 1.00 |
| Heads per backlog entry | 3.41 | 0.86 |
| Truck upload, MB | 7.3 | 4.3 |
| Peak RSS, MiB: fleet device; any device | 131; 204 | 67; 145 |
| Write; read p99, ms | 38; 16 | 3,752; 99 |

## What the first runs showed

- The system ran and verified at the first attempt, at 80 processes.
- The first run at 1,215 processes failed: with 1,170 devices starting at once, the launcher exceeded its
  20,000 file descriptors. The setup now starts 120 at a time and peaks near 6,800, and the emulator stops
  accepting at a limit.
- The truck uploaded 18 to 30 bytes per operation, against 8 to 11 for the same entries once confirmed.
- With 135 processes, the hubs' views finished 4 to 5 s after the first device's. The benchmark first timed
  checkpoints through a hub's view, and so reported that lag as a confirmation pause of 6.5 s.
- Writing the backlog with two requests per sync group took 190 s. All devices now write at once, which
  took 45 to 85 s, but gives fewer heads per entry than a crew that writes once a minute would.

## 0.2.0 on a LAN, against the baseline and 0.1.0

```text
Machine: fresh idle 32-core AMD EPYC guest, one disk; cargo build --release -p kumo-cli; runs alternated, no warm-up.

B. Baseline 4afa4af against 0.2.0 (92db9d0). All 6 runs verified. Cells: all runs in order (median / worst).
   kumo bench merge --confirmers 3 --devices 31 --missed-operations 0 --json
   Each commit runs its OWN benchmark, so this is not like for like: the baseline's backlog has 0.82 heads per entry (now 1.69) and
   timestamps milliseconds apart (now four days), and its counters stop at the end of the merge (now 11-12 s later, when idle).
                              baseline                               0.2.0
   T1 fleet_seconds_p99       0.685 0.839 0.732 (0.73 / 0.84)        0.885 0.870 0.941 (0.88 / 0.94)
   merge_seconds              1.203 1.049 1.442 (1.20 / 1.44)        1.103 1.075 1.168 (1.10 / 1.17)
   T4 CPU s per peer          0.495 0.584 0.459 (0.50 / 0.58)        0.398 0.435 0.532 (0.44 / 0.53)
   CPU s per truck device     0.600 0.582 0.519 (0.58 / 0.60)        0.619 0.538 0.656 (0.62 / 0.66)
   CPU s per hub              0.935 0.885 0.801 (0.88 / 0.94)        1.422 1.433 1.684 (1.43 / 1.68)
   T13 peak RSS, MiB          131.2 121.8 162.7 (131 / 163)          121.5 133.0 123.1 (123 / 133)
   T13 stayed peak, MiB       113.7 119.7 113.8 (114 / 120)          58.9 60.3 51.8 (59 / 60)
   Idle RSS (total), MiB      74.2 70.5 74.1 (74 / 74)               30.0 28.9 28.1 (29 / 30)
   Hub peak RSS, MiB          66.2 73.9 80.1 (74 / 80)               109.7 104.6 97.5 (105 / 110)
   T19 stayed, MB             not reported                           5.45 5.50 5.40 (5.4 / 5.5)
   T19 truck, MB              not reported                           5.88 5.51 5.51 (5.5 / 5.9)
   Wire bytes per operation   7.39 7.40 7.34                         10.25 10.15 10.31
   Host CPU wait per run, s   15.1 0.9 2.2                           0.3 0.3 1.5

A. 0.1.0 (25c4fd6) against 0.2.0 (92db9d0), both under 0.2.0's benchmark; another guest than B. All 6 runs verified.
   kumo bench merge --confirmers 3 --devices 31 --missed-operations 0 --json
   0.1.0 adds: --node-binary OLD_KUMO --rules-version 1 --timestamp-unit-ms 1
                            goal  0.1.0                              0.2.0
   T1 fleet_seconds_p99     0.3   0.973 0.823 0.808 (0.82 / 0.97)    0.979 0.871 1.170 (0.98 / 1.17)   MISS; ranges overlap
   merge_seconds                  1.063 0.834 0.926 (0.93 / 1.06)    1.216 1.100 1.275 (1.22 / 1.28)   slower in every run
   T4 CPU s per peer        0.2   0.546 0.454 0.463 (0.46 / 0.55)    0.527 0.535 0.524 (0.53 / 0.54)   MISS; ranges overlap
   CPU s per truck device         0.559 0.496 0.541 (0.54 / 0.56)    0.644 0.654 0.664 (0.65 / 0.66)
   CPU s per hub                  1.333 1.049 1.133 (1.13 / 1.33)    1.569 1.622 1.735 (1.62 / 1.74)
   T13 peak RSS, MiB        64    101.7 103.4 91.5 (102 / 103)       123.8 123.6 115.2 (124 / 124)     MISS, worse
   T13 stayed peak, MiB           43.6 40.7 40.9 (41 / 44)           54.8 53.1 50.3 (53 / 55)
   Idle RSS (total), MiB          18.8 18.6 19.0 (19 / 19)           27.7 28.4 28.7 (28 / 29)          private pages not measured
   T19 stayed, MB           8     21.41 21.35 21.39 (21.4 / 21.4)    5.64 5.61 5.64 (5.6 / 5.6)        one merge, periodic base rewrite not amortized
   T19 truck, MB                  21.40 21.39 21.65 (21.4 / 21.7)    5.68 5.87 5.85 (5.9 / 5.9)        nothing missed; see C
   Write p99, ms                  21.8 11.5 10.3                     18.4 12.9 14.8
   Read p99, ms                   14.5 7.3 5.4                       4.0 3.7 7.2
   Host CPU wait per run, s       59.1 0.3 0.2                       5.2 0.6 0.8      (both overlaps are due to 0.1.0's contended first run)

C. T2, 1,215 processes, same guest as A, 79 GB free: ulimit -n 20000; kumo bench merge --json
   Order: 0.2.0, 0.1.0, 0.2.0, 0.2.0. The three 0.2.0 runs are verified.
   T2 merge_seconds         10    24.45 19.68 20.41 (20.4 / 24.5)    MISS; CPU-bound: T4 x 1,170 / 32 = 21.4, 17.8, 17.4 s
   fleet_seconds_p99              24.28 18.80 20.30 (20.3 / 24.3)
   T4 CPU s per peer        0.2   0.585 0.486 0.475 (0.49 / 0.59)    MISS
   CPU s, truck device; hub       1.076 0.989 1.013; 4.77 3.67 4.12
   T13 peak RSS, MiB        64    118.4 118.6 128.1 (119 / 128)      MISS
   T13 stayed peak, MiB     64    90.6 80.3 72.7 (80 / 91)           MISS
   Idle RSS (total), MiB          30.0 30.1 30.2 (30 / 30)
   T19 stayed, MB           8     5.44 5.89 5.32 (5.4 / 5.9)         not amortized
   T19 truck, MB            30    34.11 34.06 33.92 (34.1 / 34.1)    MISS
   Write p99, ms (one disk)       1387 3531 54 (1387 / 3531)
   Read p99, ms                   52.8 12.4 15.3 (15 / 53)
   Write to confirmed p99, s      19.6 15.3 18.2 (18.2 / 19.6)
   0.1.0 has NO verified figure: its only run filled the disk (1,084 nodes logged an error) and printed verified: false.
   Not to be quoted as a result: that run had merge_seconds 42.5, fleet_seconds_p99 22.4.
```
