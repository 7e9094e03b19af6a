# The figures of 0.2.0

The manual gave these before 0.3.0. They are of rules version 2, with no keys, counts or periods, so they do not compare directly with
[later figures](performance-0.3.0.md). Unless a section says otherwise, a figure is the median of three verified runs of a release build, with the
worst in parentheses, and a bold one missed the goal of that time.

## The truck merge over satellite links

30 devices return with 8,000 operations each, having missed 9.36 million. Meanwhile, 1,170 other devices write 28
operations per second. The clock runs until every node serves a confirmed view with all of that work.

The figures of 0.1.0 are the means of two runs. With rich data, which has long names, text and JSON records:

| Measure | 0.2.0 | 0.1.0 | Goal |
| --- | --- | --- | --- |
| Every node has merged, s | 42.1 (42.7) | 105.1 (105.8) | Half of 0.1.0 |
| First operation confirmed, s | 4.0 | 3.4 | |
| Whole backlog confirmed, s | 28.3 | 77.9 | |
| Last camp device has merged, s | 30.9 (32.1) | 81.8 (81.9) | |
| Upload, bytes per operation: messages; on the wire | 6.2; 6.8 | 19.2 on the wire | 7 |
| Truck's download, MB | 8.8 | 21.7 | |
| Camp write to confirmed, before the merge, p99, s | 1.1 (1.3) | 2.5 | 1.5 |
| Camp write to confirmed, during the merge, p99, s | **3.7** (4.5) | 4.0 | 2.5 |
| CPU time per camp device, s | 1.83 | 1.98 | |
| CPU time per truck device, s | 3.4 | 3.5 | |
| Applies per entry on a camp device | 1.00 | 1.00 | 1 |
| Disk writes per truck device, MB | **144** | 356 | 30 |
| Largest device's RSS, MiB | **234** | 154 | 64 |

With standard data:

| Measure | 0.2.0 | 0.1.0 | Goal |
| --- | --- | --- | --- |
| Every node has merged, s | **29.3** (29.6) | 53.0 (53.2) | 28 |
| First operation confirmed, s | 4.1 | 3.7 | |
| Whole backlog confirmed, s | 27.7 | 49.9 | |
| Last camp device has merged, s | 29.3 (29.6) | 53.0 (53.2) | |
| Upload, bytes per operation: messages; on the wire | 6.1; 6.7 | 12.0 on the wire | 6.3 |
| Truck's download, MB | 4.1 | 5.5 | |
| Camp write to confirmed, before the merge, p99, s | 1.1 (1.2) | 2.3 | 1.5 |
| Camp write to confirmed, during the merge, p99, s | **3.0** (3.1) | 3.8 | 2.5 |
| CPU time per camp device, s | **1.07** | 1.00 | 0.35 |
| CPU time per truck device, s | 2.3 | 1.9 | |
| Applies per entry on a camp device | 1.00 | 1.00 | 1 |
| Disk writes per truck device, MB | **36** | 114 | 30 |
| Largest device's RSS, MiB | **178** | 114 | 64 |

The truck's link is the bottleneck: each byte per operation takes 3.75 s to upload, and each MB takes 4 s to download.
The upload decides on standard data, and the download on rich data.

The upload's goal is for the messages and their encryption, which adds a calculated 1.4%. Bytes on the wire also include
QUIC's framing, parity, acknowledgments and retransmissions. Generated data compresses better than real
data. Real text in place of the generator's words adds 1 byte per operation, and a backlog of
concurrent writers added 0.3 bytes in one run.

### Method

The 1,215 nodes run on 163 virtual machines (AMD EPYC), whose speeds differ by up to a factor of 2. The MTU is 1,500.

| Machines | Cores each | Processes each | Link |
| --- | --- | --- | --- |
| 15 hubs | 2 | 1 | To other hubs: 100 ms round trip, 100 Mbit/s |
| 147 for the camps | 1 | 8 | To hubs: 600 ms, 1% loss each way, 2 Mbit/s each way |
| 1 truck | 8 | 30, and the benchmark | To hubs: 600 ms, 1% loss each way, 2 Mbit/s down, 512 kbit/s up |

```sh
PLAN="--hub-hosts $HUBS --camp-hosts $CAMPS --confirmers 15 --camps 150 --devices 1200"
kumo cluster host --directory DIRECTORY --host HOST $PLAN --offline-devices 30    # on 162 hosts
kumo bench merge $PLAN --truck-link up_kbit=512,down_kbit=2000 --warmup-seconds 10 --interactive --json [--data rich]
```

The two releases alternated on the same backlog. Four clusters shared larger machines and merged one at a time, pinned to
the cores above, so the network tunnels could use other cores. CPU times include up to 90 s after the merge, until every
node is below the benchmark's idle limit of 2.5% of a core.

## The merge on a LAN

With unshaped links, CPU and disk are the limits. The smallest case has 3 hubs, the truck and one camp device. Its 34
processes share a machine with 32 cores, and the two releases ran alternately.

```sh
kumo bench merge --confirmers 3 --devices 31 --missed-operations 0
```

| Measure | 0.2.0 | 0.1.0 | Goal |
| --- | --- | --- | --- |
| The camp device has merged, s | **0.98** (1.17) | 0.82 (0.97) | 0.3 |
| Its CPU time until every node is idle, s | **0.53** (0.54) | 0.46 (0.55) | 0.2 |
| Its disk writes, MB | 5.6 (5.6) | 21.4 (21.4) | 8 |
| Largest device's RSS, MiB | **124** (124) | 102 (103) | 64 |

This merge is slower than in 0.1.0. The backlog is confirmed later, and the cause of that is not known. The camp
device's CPU time includes all of the benchmark's 128 requests per second. Its disk writes exclude a periodic rewrite of
the view store, which adds an estimated 5 MB per merge. With that, they miss the goal too.

The full size is `kumo bench merge` with no options: 1,215 processes on 32 cores and one disk.

| Measure | 0.2.0 | Goal |
| --- | --- | --- |
| Every node has merged, s | **20.4** (24.5) | 10 |
| CPU time per camp device, s | **0.49** (0.59) | 0.2 |
| Disk writes per camp device; per truck device, MB | 5.4; **34** | 8; 30 |

The devices' CPU time is the limit. The one run of 0.1.0 filled the disk of 79 GB.

## A truck at a hub, and three trucks

When backlogs arrive faster, the camps' downlinks become the bottleneck. These runs have 9 camps of one device each.
They use a `--profile fast` build on one machine with 8 cores, with the time between checkpoints fixed at that of 1,215
members.

```sh
kumo bench merge --packets --links field --uplink loss_percent=1 --confirmers 3 --missed-operations 0 ...
```

| Case | Every node has merged, s | Goal | Camp write to confirmed, p99, s | Goal |
| --- | --- | --- | --- | --- |
| A truck of 15 devices at a hub | 8.0 (**8.4**) | 8 | **3.1** (3.2) | 2.5 |
| Three trucks of 8 devices on their own uplinks, with 720,000 operations | 29.4 (38.1) | | **2.6** (11.2) | 2.5 |

Another benchmark shared the machine during the worst run with three trucks.

## An older database

A returning truck downloads the rows that changed. The codec's benchmark measures that
download for four missed days. The journal has the method, and the codecs' time and
memory.

| Data | Database of 4 days, MB | Database of 21 days, MB | Ratio | Goal |
| --- | --- | --- | --- | --- |
| Rich | 7.75 | 16.85 | **2.17** | 1.2 |
| Standard | 3.45 | 4.81 | **1.39** | 1.2 |

On rich data, the older database gains 2.5 times as many rows, whose names and titles alone take 12.4 MB.

## Comparison with Autobase

This comparison is of kumo 0.1.0. bench/autobase runs the same merge on Autobase 7.28, with 3 hubs,
10,000 keys and one observing device, on an idle 32-core machine. Autobase syncs no write, and its returning writers
apply nothing, whereas kumo's do both.

```sh
kumo bench merge --confirmers 3 --devices 31 --missed-operations 0 --items 22 [--backlog 100]
```

| Time until the observer has confirmed | Autobase | kumo |
| --- | --- | --- |
| 30 x 100 operations, three alternating runs | 27.8 s, 33.0 s, and stopped at 120 s | 0.08, 0.10 and 0.10 s |
| 30 x 8,000 operations, one run | Stopped at 420 s, with 195,322 confirmed | 0.39 s |

In the small runs, all writers return at once. In the large run, Autobase has its best case: one writer returns at a
time, in key order. The two large runs were on different machines of the same kind. The fastest known run of that case,
on another machine, took 244 s, which is 630 times kumo's time.

## The merge on bad links

```sh
kumo bench merge --confirmers 3 --devices 10 --camps 10 --truck-devices 4 --backlog 60000 --items 1000 \
    --missed-operations 600000 --links field --uplink loss_percent=1,seed=N --packets --warmup-seconds 13
```

The truck uploads 240,000 operations, and six camps keep writing. The nodes' own IP packets cross the emulated links. All nodes share
one virtual machine with 8 cores, with up to four other runs, and use a `--profile fast` build. Each cell has the seconds of three verified runs, with different loss seeds.

## QUIC and TCP

`KUMO_NO_QUIC=true` selects TCP, here with BBR. `scripts/competing-traffic.py` adds other users' Cubic transfers.

| Truck's link | Operations | QUIC | TCP |
| --- | --- | --- | --- |
| `field` | 240,000 | 26.7, 27.3, 26.8 | 33.5, 32.4, 33.2 |
| The kernel refuses BBR | 240,000 | 27.2, 27.8, 26.5 | not measured |
| Beside one download | 120,000 | 15.5, 15.4, 15.9 | 19.9, 20.6, 21.0 |
| Beside six downloads and two uploads | 120,000 | 32.4, 23.3, 25.8 | 29.6, 36.2, 31.8 |
| `kbit=20,rtt_ms=2000,queue_ms=4000` | 24,000 | 86.5, 80.9, 80.0 | 87.8, 78.2, 87.1 |

The rows with 120,000 operations also halve `--items` and `--missed-operations`. The last has `--items 100 --missed-operations 0 --write-rate 2`:
the fleet's usual 28 writes per second nearly fill a link of 20 kbit/s.

## A link that drops, and a power loss

These runs use a release build on separate machines: 3 hubs, 2 camps of 8 devices, and a truck of 30 that has missed 9.36 million operations.
Only the truck's link is shaped, by the emulator. Six clusters shared the hubs' and the camps' machines.

```sh
kumo bench merge $PLAN --missed-operations 9360000 --truck-link up_kbit=512,down_kbit=2000,rtt_ms=600,loss_percent=1,seed=N
```

| Case | Every node has merged, s | Against the goal |
| --- | --- | --- |
| No fault | 26.8, 27.0, 26.9 | |
| `online_s=4,offline_s=8` | 94.7, 95.0, 94.4 | 1.2 times the floor of 79.4 s; the goal is 1.4 |
| The leader loses power | 26.8, 27.3, 27.1 | Adds at most 0.4 s; the goal is 4 |
| The truck's hub loses power | 30.2, 33.0 | Adds 3.3 and **6.1** s |
| The truck's relay loses power | 33.0, 34.0, 32.4 | Adds **5.5 to 7.1** s |

The floor is the time that the truck's bytes need, outages included. Power is lost once a quarter of the backlog is confirmed, by
`kumo cluster power-loss` or `--kill truck-relay --silent`. A site needs 2.25 s to notice a lost relay, and the next handshake 0.8 s.

## The truck in a camp

With `--truck-in-camp`, no part of the snapshot crosses the uplink. The goal is 5 s.

| Truck | Until all its devices serve the fleet's work |
| --- | --- |
| 4 devices | 1.9, 3.4, 3.3 |
| 30 devices, `--backlog 8000 --items 2000 --missed-operations 900000` | 8.5, 12.3, 9.4 |
| 30 devices on the separate machines above, where the camp's uplink is unshaped | 3.3, 2.8, 3.3 |

The 30 devices install the snapshot on the same 8 cores. While the truck uploads, the 99th percentile of the fleet's confirmations is 18 to 26 s, where one camp of six hosts the truck.

## Cost by fleet size

One process per device, on 47 machines with 4 cores; each of the 15 hubs has a machine with 4 cores. The links are unshaped,
the view has 96,000 rows, and nothing is missed. One run each, measured before release 0.1.0.

```sh
kumo bench merge $PLAN --items 200 --missed-operations 0    # see "Across hosts" in benchmarks.md
```

| Devices; camps | 120; 4 | 1,200; 40 | 12,000; 400 |
| --- | --- | --- | --- |
| Devices per core | 7.5 | 7.5 | 68 |
| Whole backlog confirmed, s | 0.55 | 0.57 | 1.01 |
| Every peer merged, s | 2.2 | 2.5 | 38.0 |
| CPU seconds per device | 0.24 | 0.22 | 0.44 |
| CPU seconds per hub | 0.98 | 0.94 | 5.1 |
| Bytes per operation at a device | 9.2 | 9.0 | 10.1 |
| Device RSS, MiB: idle; peak since its start | 20; 50 | 21; 52 | 32; 67 |
| Hub RSS, MiB: peak since its start | 97 | 113 | 151 |
| Write to confirmed before the merge, p99, s | 0.03 | 0.19 | 0.53 |

No cost grows as fast as the fleet. At 12,000 devices the merge is the devices' CPU time divided by the cores, and its
counters cover 38 s of the fleet's own writes instead of 2. A hub then feeds 27 camps instead of 3. A device needs about 1 KiB
per member, for the membership and for the addresses: the launcher lists all of them in every node's peers file.

## Without a confirmer majority

Real processes of a release build ran the standard workload over loopback, with unshaped
links and one disk. Every run was verified against a plain replay. Cells have the median and the worst of three runs,
each on another idle 8-core AMD EPYC virtual machine.

| Measure | Goal | Result | |
| --- | --- | --- | --- |
| One late write before a 200,000-entry tail, no hub | 20 ms | 18, 21 ms | Met in two runs |
| 8,000 late writes before that tail | 50 ms | 79, 90 ms | **Missed** |
| Longest delay of the view in a stream of late devices | 1 s, or 4 reorders | 1.8, 2.0 s | Above 1 s; reorders were not timed |
| Local write there, p99 | 10 ms | 13, 21 ms | **Missed** |
| Local read there, p99 | 5 ms | 2.1, 5.6 ms | Met in two runs |
| Heads per entry, no hub | 3 | 2.0, 2.1 | Met with 240 writers; 1,200 not measured |
| Truck merge into an anchored tail of 9.6 million | 1 s | 0.94, 32 s | **Missed** in one run |
| Device RSS while that tail grows | 256 MiB | 214, 216 MiB | Met |
| Truck device's RSS while it fetches that tail | 256 MiB | 322, 329 MiB | **Missed** |

### A stream of late devices

```sh
taskset -c 0-2 kumo bench tail stream --items 200 --late-cores 3-7
```

30 devices with 8,000 writes each join that device one second apart, while it writes 28 and reads 100 times per second.
Its view shows their writes 0.3 s after their receipt, at the median. That costs 19 executions per entry and a peak RSS
of 225 MiB.

### Many writers

```sh
kumo bench tail writers --items 5 --devices 240 --camp-size 6 --reachable-hubs 0 \
    --seconds 15 --search-seconds 20 --idle-seconds 1
```

40 camps with no hub write 28 operations per second. That takes 18 kB/s of each camp's uplink, both directions together,
and 2.3% of a core on each device. The search for other camps first takes about 11 kB/s for 20 s. Bytes are TCP payload.

An entry has about two heads, plus one for each write that is in transit meanwhile. Slow links or an overloaded machine
therefore raise the number, and 1,200 local devices need about 28 cores. A handshake lists each log with unconfirmed
entries, so its size follows the number of writers.

### A long anchored tail

```sh
taskset -c 0-4 kumo bench tail long --late-cores 5-7    # about 6 minutes
```

Four devices and one hub of three write 9.6 million operations. The benchmark restarts devices, merges a truck of
240,000 operations, and lets the majority return. Without `--late-cores`, the truck's 30 devices take the others' cores,
and the merge takes several seconds.

| Phase | Seconds | Peak RSS of a device, MiB |
| --- | --- | --- |
| Writing the tail | 169, 172 | 214, 216 |
| Restart to first read, the slowest of three | 1.2, 1.4 | |
| Truck merge, on the devices that stayed | 0.94, 32 | 190, 191 |
| The truck's own catch-up | 25, 53 | 322, 329 |
| Confirming the tail | 39, 40 | 240, 259 |

Until the truck had caught up, the p99 of local writes was at most 27 ms, and that of reads 3.7 ms. The cause of the one
merge of 32 s is not known.

Memory is not flat: the graph keeps about 9 bytes per anchored entry. With `--no-hub` nothing is anchored, so a truck's
old writes reorder the whole tail in the background.
