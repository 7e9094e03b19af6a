# The measurements of 0.3.0

[The manual](../../docs/performance.md) has the medians. This file says which build gave each figure, and what got worse. Every run was verified.

## Builds

| Figures | Commit | Machine |
| --- | --- | --- |
| The truck merge, its variants, and a slow hub | f7370e28 | Idle |
| Interfaces, throughput, late writes, a failing leader, joins at 11.5 million, 1,500 camps, 1,215 processes | 0bed1a24 | Idle |
| 72 million operations, and stock cards | 0bed1a24 | A load of 90 to 490 |
| Following the fleet, and the merge at 8 and 30 days | b25d9962 | A load of 70 to 450 |
| `history_size`, `many_logs` and the codecs | bb609e99 | The same, in the `fast` profile |

The idle machine's host had other tenants. In most runs its cores waited for the host for under 5% of their CPU time, and at worst for 17%.

## Against the last release

The builds alternated, each with its own benchmark. That of 76cf9550 has no keys, counts or periods, so its job is smaller.

| The daily check | 76cf9550 | 41ce0e10 |
| --- | --- | --- |
| Every node has merged, s | 193.4, 193.6, 193.2 | 26.80, 26.82, 27.14 |
| Upload, bytes per operation | 9.54, 9.49, 9.47 | 6.42, 6.42, 6.41 |
| Download, MB | 46.5, 46.5, 46.4 | 4.27, 4.32, 4.30 |
| Disk writes per truck device, MB | 204, 198, 198 | 31.7, 31.5, 31.7 |
| CPU time per truck device, s | 7.1, 6.7, 6.7 | 4.3, 4.3, 5.0 |
| CPU time per hub, s | 41, 42, 43 | 15, 17, 16 |
| A camp's write to confirmed, p99, s | 1.1, 1.1, 1.2 | 1.6, 1.7, 1.8 |
| Local write, p99, ms | 12, 62, 12 | 15, 17, 54 |

The first run of 41ce0e10 shared the machine with three idle clusters. Its third had the longest waits for the host.

f7370e28 then ran alone: 27.10, 26.49 and 26.73 s, while its cores waited for the host for 17%, 12% and 1% of their CPU time.
27ebcf71, which has two more fixes, took 26.64 s in one run, with 6.41 bytes per operation and a download of 4.32 MB.

## Overlapping the setups

A run takes 180 s, of which the merge and the wait for idle nodes are 50. With `--interactive`, four clusters were set up together, merged one at a time, and were verified
together, in 474 s. The plain merge took 26.80 s that way, and 26.82 s alone.

## Repeated variants

| Seconds | Earlier | f7370e28 |
| --- | --- | --- |
| Rich data | 45.9 on 41ce0e10 | 45.3 |
| `starlink` | 4.67 on 41ce0e10 | 3.90, and 3.79 with no other cluster |
| The relay's power loss | 32.1 on 41ce0e10 | 33.0 |
| A slow hub | 3.9 and 4.0 on 0bed1a24 | 4.2 |

In the relay's run of f7370e28 the camps were done at 30.0 s, and the truck, whose download grew from 4.3 to 6.6 MB, 3 s later. Those bytes were not traced.
The idle uplink was not measured again. It carried 18 and 56 bytes per second in 0.2.0, against a goal of 100.

## Misses without a profile

These are worse than [the figures of 0.2.0](performance-0.2.0.md), whose workload had no keys or counts. None was bisected or profiled, and the machines differ.

| Measure | 0.2.0 | 0bed1a24 | Goal |
| --- | --- | --- | --- |
| 1,215 processes on `lan`, s | 20.4 | 56.7 | 12 |
| CPU time per camp device there, s | 0.49 | 1.22 | 0.3 |
| One late write, ms | 18 | 36, 33, 29 | 50 |
| 8,000 late writes, ms | 79 | 177, 163, 164 | 50 |
| 1,000 stock rows through the library, ms | 0.18 | 0.52 | |
| A following device's wake-ups per second | 36 | 56 | |
| A hub's disk writes per day, GB | 18 | 32 | |

The 1,215 processes need 44 s of all 32 cores. [Another run](../merge/headline-0.3.0.md) on such a machine took 34 s.

With 1,500 light camps, a write's p99 was 2.3 s while a limit of the emulator kept 72% of them on TCP. With all on QUIC it was 13.5 and 5.3 s, but the real camps on the same
hubs had 2.3 and 2.4 s. That points to the light camps or to the one process that runs them, and was not tested.

## The released code

1c7f4666 took 26.95, 27.37 and 27.05 s on another idle machine, so its median misses the goal by 0.05 s. It differs from f7370e28 by three small fixes, and 27ebcf71,
which has two of them, took 26.64 s once. The builds did not alternate, so a regression is not excluded. The upload had 6.43 to 6.44 bytes per operation, the download
4.29 to 4.41 MB, and the largest truck device 184 to 201 MiB. The goals of the manual's variants are relative to f7370e28's 26.7 s.
