# Outages, bootstrap and interfaces in release 0.1.0

The figures that were published with that release, most of them from an overloaded machine.

## Performance without a confirmer majority

Real processes of a release build on a 32-core AMD EPYC guest, over loopback, with unshaped links and one virtual disk. Every run is
verified against a plain replay. The workload is the [standard one](../../docs/benchmarks.md#workloads). Each figure is **one run of commit
`ce1c387`** unless it says otherwise.

**The machine was overloaded by other work**, at a load average of 40 to 500, also on the 4 or 12 cores that a run used. Counts, bytes and
memory depend little on that. Times and latencies include it, and are not measured on an idle machine.

| Measure | Goal | Result | |
| --- | --- | --- | --- |
| One late write before a 200,000-entry tail, no hub | 20 ms | 27 ms, worst run 61 | **Missed** |
| 8,000 late writes before that tail | 100 ms | 86 ms, worst run 280 | Met in two runs of three |
| Applies per entry, 30 late devices 1 or 6 seconds apart | 3 | 2.1, worst run 2.4 | Met |
| Applies per entry in a heal, on the lighter sides | 3 | 1.0 to 1.4 | Met |
| Heads per entry, 120 to 12,000 writers, 7 of 15 hubs | 4 | 2.3 to 2.7 | Met |
| Heads per entry, 1,200 writers, no hub | 4 | 8.9 | **Missed** |
| Acknowledgments per checkpoint, 15 hubs | 15 | 9.2 to 13.8 | Met |
| Idle bytes per camp uplink, with a majority and without | 100 B/s | 16 to 19, and 16 to 41 B/s | Met |
| Truck merge into an anchored tail of 9.6 million | 1.5 times a plain merge | 4.4 s | **Missed** |
| Restart with that tail | 3 s | 1.1 to 2.1 s | Met |
| Device RSS with that tail | 256 MiB | 171 to 221 MiB; 278 on the truck | **Missed** on the truck |
| Device RSS in a heal of 9.6 million entries | 256 MiB | 191 to 264 MiB | **Missed** by 3% |
| Local write and read in a heal, p99 | 10 and 5 ms | 122 to 148 ms, and 15 to 38 ms | **Missed** |

### Late writes

```sh
kumo bench tail late
```

One device has 200,000 unconfirmed operations. Three devices with one older write each, then three with 8,000,
connect to it 6 seconds apart, and each sorts before everything that it has. Milliseconds from arrival, in three runs of three trials on 4 cores:

| Late writes | Each run's median | Best and worst trial | Entries executed |
| --- | --- | --- | --- |
| 1 | 25, 27, 61 | 16, 141 | 1 to 236 |
| 8,000 | 78, 86, 280 | 41, 390 | 69,000 to 73,000 |

Before that, a device waits 500 ms to send a backlog on a new link that leads away from the hubs. Whether a link does depends on
the devices' keys.

### A stream of late devices

```sh
kumo bench tail stream --items 200
kumo bench tail stream --items 200 --interval-ms 6000
kumo bench tail stream --items 200 --backlog 10 --interval-ms 100
```

30 devices join that device one after another, while it writes 28 and reads 100 times per second. All 32 processes share 4 cores.
Two figures are the median and the worst of three runs.

| | 8,000 writes each, 1 s apart | 6 s apart, commit `0829ee5` | 10 writes each, 0.1 s apart |
| --- | --- | --- | --- |
| Applies per entry, the first execution included | 2.1, 2.4 | 2.1, 2.1 | 1.2 |
| Seconds from the last arrival until the view has everything | 4.3, 4.6 | 12.6, 14.6 | 0.6 |
| Local write p99, ms | 119, 142; best 18 | 115, 344 | 21 |
| Local read p99, ms | 5.3, 56 | 30, 39 | 8.2 |

That release postponed reorders for up to 3 minutes. The present [scheduler](../../docs/architecture.md#views) shows late entries sooner, and applies them more often.

### Healing

```sh
kumo bench heal                   # 5/5/5: about 5 minutes on 12 cores
kumo bench heal --sides 7,7,1
```

15 hubs and 6 devices. The three sides write 50%, 30% and 20% of 9.6 million operations. The clock runs from the heal until
every node has confirmed everything, while the devices write 28 and read 100 times per second. The 5/5/5 run had its data on tmpfs, the hubs
on 5 cores and each device on one. The 7/7/1 run shared 12 cores. Three figures are of the heaviest to the lightest side.

| | 5/5/5 | 7/7/1, commit `11c184e` |
| --- | --- | --- |
| Seconds to heal | 92 | 104 |
| Checkpoints, of at most 65,536 entries | 1,546 | 1,915 |
| `hub-00`: seconds to its first confirmation, its longest pause, its steps | 17, 7.5, 74 | 6.9, 6.2, 75 |
| A device's seconds to its first confirmation | 7.5, 48, 49 | 4.0, 66, 63 |
| Its longest pause after that | 3.4, 2.9, 15 | 8.1, 4.0, 26 |
| Its steps | 77, 24, 3 | 76, 34, 17 |
| Executions on the heaviest side's devices beyond the new entries, per entry of its tail | below 0.002 | below 0.002 |
| Applies per confirmed entry on the two lighter sides | 1.13, 1.39 | 1.00, 1.20 |
| Peak RSS of a device, MiB | 198, 233, 264 | 191, 242, 243 |
| Peak RSS of a hub, MiB | 385, 438, 498 | 498, 311, 333 |
| Local write and read, p99, ms | 148, 38 | 122, 15 |

The heaviest side keeps its order, and its views publish at least once per 262,144 confirmed entries. A lighter side must execute its own
tail again to publish, so it does that once twice as many entries are confirmed. Its reads and writes use its old view until then.

In a [profile of a smaller heal](../views/rebase.md#what-a-local-write-waits-for-in-a-heal), slow writes waited for the shared disk and for
a core, and never for the view.

### Many writers

```sh
kumo bench tail writers --items 5 --devices 120 --seconds 60 --search-seconds 45 --idle-seconds 30
kumo bench tail writers --items 5 --seconds 30 --search-seconds 30 --idle-seconds 10
kumo bench tail writers --items 5 --seconds 30 --search-seconds 30 --idle-seconds 10 --reachable-hubs 0
kumo bench tail writers --items 5 --devices 400 --camp-size 1 --simulated-writers 11600 --write-rate 280 \
    --seconds 45 --search-seconds 20 --idle-seconds 10
```

The devices reach 7 of 15 hubs, or none. Then every uplink is closed at once, and the majority returns. A simulated writer has a
key and a signed log but no process. Its camp's device imports its entries, each with one head, and relays them. The first column is the
worst of three runs on 4 cores, of commit `0829ee5`. The others used 12 cores.

| | 120 devices | 1,200 devices | 1,200 devices, no hub | 400 devices and 11,600 simulated writers |
| --- | --- | --- | --- | --- |
| Writes per second | 28 | 28 | 28 | 280 |
| Heads per entry, anchors included: mean, greatest | 2.5, 9 | 2.3, 43 | 8.9, 17 | 2.7, 1,476 |
| Anchors per second | 5.5 | 0.8 | 0 | 0.6 |
| Applies per entry | 1.00 | 1.00 | 1.00 | 1.01 |
| Camp uplink while writing, both directions | 9.6 kB/s | 6.5 kB/s | 20 kB/s | 41 kB/s |
| Output of the busiest hub while writing | 66 kB/s | 91 kB/s | | 3.0 MB/s |
| Its CPU use, and the largest hub's RSS | 6%, 31 MiB | 4%, 42 MiB | | 13%, 338 MiB |
| Local write and read, p99 | 81, 19 ms | 131, 57 ms | 54, 15 ms | 184, 93 ms |
| Reconnection until all devices have confirmed the tail | 11.9 s | 7.8 s | 5.5 s | 24 s |
| Bytes of the busiest hub meanwhile | 3.8 MB | 7.0 MB | 7.7 MB | 281 MB |
| Acknowledgments per checkpoint | 12.2 | 13.8 | 13.5 | 10.4 |
| Idle camp uplink with a majority | 18 B/s | 16 B/s | 16 B/s | 19 B/s |
| Without one, while the search begins | 1.1 kB/s for 45 s | 3.7 kB/s for 30 s | 12 kB/s for 30 s | 10 kB/s for 20 s |
| Without one, afterwards | 18 B/s | 16 B/s | 41 B/s | 18 B/s |

- Bytes are TCP payload, so they omit the SYNs of dials to unreachable hubs.
- With no hub, an idle machine had 2.0 heads per entry, as reported in commit `ea74f7c`. One run of `f8adcc0` on a lightly loaded
  machine had 5.7, so load is probably not the only cause of the 8.9.
- In the last column, the sampled device had 8,606 of about 12,600 entries when the writing ended, so its rates may be too low.
- A handshake lists each log with unconfirmed entries, so its size follows the number of writers.

### A long anchored tail

```sh
kumo bench tail long    # about 5 minutes on 12 cores
```

Four devices and one hub of three write 9.6 million operations. The benchmark restarts devices, waits until the cluster is idle,
merges a truck of 240,000 operations, lets the majority return, and verifies. During the merge, the truck's 30 devices download
the whole tail on the same 12 cores.

| Phase | Seconds | Applies per entry | Peak RSS of a device, MiB |
| --- | --- | --- | --- |
| Writing the tail | 146 | 1.11 | 198 |
| Restart to first read, three devices | 1.1, 1.8, 2.1 | | |
| Truck merge, on the devices that stayed | 4.4 | 1.01 | 171 |
| The truck's own catch-up | 28 | | 278 |
| Confirming the tail | 22 | 0.000 | 221 |

Until the truck had caught up, local writes took 45 ms and reads 10 ms at p99.

With `--no-hub` nothing is anchored, so a truck's old writes reorder the whole tail in the background. Its confirmation executes the tail
once more, because the hubs order it as it arrives.

The graph alone, with 9.8 million entries of 1,200 logs that arrive one at a time, on one core of a loaded machine, as reported in commit `ea74f7c`:

```sh
cargo run --profile fast -p kumo-order --example long_tail
```

| Measure | Result |
| --- | --- |
| RSS, which is not flat | 112 MiB: 27 MiB, and 9 bytes per entry |
| Per anchor, at 2.4 and at 9.8 million entries | 0.27 and 0.24 ms |
| Proposing and applying a checkpoint of 32,768 entries | 32 to 58 ms, and 5 to 7 ms |
| Restoring the graph from block summaries | 1.4 s |
| Reading the tail in order from disk | 617 ns per entry |
| Sorting a segment of 30 and of 1,200 logs | 75 and 192 ns per entry |

## Bootstrap and restart

```sh
kumo bench bootstrap --operations 5000000 --links field --compare-unshaped
kumo bench bootstrap --operations 50000000 --runs 3 --links field --compare-unshaped --digests-only
```

3 hubs and 4 camps, each with one resident and one joining device, in a release build of `ce1c387`. They ran on 10 cores of a 32-core AMD EPYC virtual
machine whose load average was 130 to 400. Each run counts its slowest device. The larger size has the median and the worst of three runs, and the smaller
one run. All nodes had equal digests in every run, and the smaller size was also checked against a replay of the whole history.

| | 6 million entries | 51 million entries | Goal |
| --- | --- | --- | --- |
| Empty device, from its camp, `lan` | 0.87 s | **2.12**, 2.33 s | 2 s |
| The same on `field` | 1.07 s | **2.25**, 2.26 s | 2 s |
| Empty device, from a hub, `lan` | 1.20 s | 1.75, 1.77 s | |
| The same through the 2 Mbit/s uplink; the transmission time of its bytes | 15.3 s; 10.4 s | 54.8, 55.2 s; 50 s | |
| Killed device, restart to first read: worst | 0.06 s | **0.07 s** | 0.3 s |
| Killed hub: worst | 0.06 s | 0.07 s | 0.3 s |

| Worst of those runs | 6 million entries | 51 million entries |
| --- | --- | --- |
| Bytes received | 2.6 MB | 12.8 MB |
| Entries replayed | 30,000 | 50,000 |
| CPU time of a join from the camp | 0.33 s | 0.81 s |
| Peak RSS while joining | 37 MB | 42 MB |
| Disk: new device | 15 MB | 61 MB |
| Disk: device that wrote a quarter of the history | 34 MB | 104 MB |
| Disk: hub | 82 MB | 736 MB |

**The join misses its goal on this loaded machine.** The last idle measurement is of `c625f20`, on 24 cores: 1.33 s on `lan` and 1.62 s on `field`, with 0.75 CPU seconds.

The join is not flat between the two sizes, because its cost follows the view: the workload leaves 1% of its operations as open tasks with random names,
which are most of the bytes at 51 million. A device also keeps the receipts of its own writes.

### 300 devices at once

```sh
taskset -c 0-7 kumo bench bootstrap --operations 100000 --camps 10 --joiners-per-camp 30 \
    --links field --compare-unshaped --digests-only --joiner-cores 8-31
```

1 to 1.5 million entries, whose snapshot has about 1.5 MB. The joiners have other cores than the hubs and the residents. Cells are the median and the worst of three runs.

| Setup | Build | Joiners | Others |
| --- | --- | --- | --- |
| Idle | `0ba7d4e`, `--profile fast` | 24 cores, on the same disk as the others | 8 cores |
| Loaded | `ce1c387`, release | 6 cores, with `--joiner-directory /dev/shm` | 4 cores |

| | Idle, `lan` | Idle, `field` | Loaded, `lan` | Loaded, `field` |
| --- | --- | --- | --- | --- |
| Until all 300 serve the view | 4.3, 4.6 s | 4.5, 4.7 s | 14.2, 14.6 s | 15.8, 18.5 s |
| Their bytes over the ten uplinks | 0.44, 0.64 MB | 0.04, 0.06 MB | 11.5, 12.7 MB | 0.68, 0.85 MB |
| Write to confirmed at a resident, p99 before | 0.05 s | 0.90 s | 0.08 s | 1.06 s |
| p50 meanwhile | 0.08, 0.21 s | 0.83, 0.85 s | 0.06, 0.06 s | 0.85, 0.85 s |
| p99 meanwhile | **0.62**, 0.74 s | **1.37**, 1.47 s | **1.10**, 1.12 s | **1.42**, 1.69 s |
| The resident's local write, p99 meanwhile | 0.43, 0.64 s | 0.48, 0.53 s | 0.08, 0.18 s | 0.08, 0.14 s |
| 30 empty devices with no resident: time | 2.1, 2.1 s | 12.2, 12.2 s | 2.1, 3.3 s | 11.9, 13.1 s |
| Bytes over their uplink | 1.7 MB | 1.7 MB | 1.3, 1.9 MB | 1.8, 2.0 MB |

**The p99 of confirmation still rises while 300 devices join**, by about 0.5 s, and by 1 s on the loaded `lan`. On the idle machine most of that is the resident's
own fsync on the shared disk. On the loaded one, joiners that start slowly link to a hub before they find their camp's relay; whether that causes the rise is not known.

### Building a snapshot

From the hubs' logs, for 904,000 rows, with `6247aba` on a loaded machine:

| Changes since the last build | Rows read | Time |
| --- | --- | --- |
| The standard workload, which touches every chunk | All | 0.18 to 0.29 s |
| 70,000 writes to 500 keys of one table | 501 | 11 to 20 ms |

A process's first build reads every row, and so does its second if the view changed during the first.

## Interfaces

`kumo bench interfaces` times one request at a time against a node that is its database's only confirmer and has a
device's threads. It checks each answer's item count and last figure, and that every write was applied once. Keys are
uniformly random. HTTP uses a kept-alive connection on loopback, and the CLI starts one process per request.

```sh
kumo bench interfaces --duration-ms 300    # views of 1,000 and 1,000,000 stock rows, and a tenth as many tasks
```

Milliseconds over three runs of commit `ce1c387`, on 4 cores of a 32-core AMD EPYC virtual machine. Other work used its disk and
about half of those cores (load average 32 to 46).

### 1,000,000 stock rows

Each cell has the median of the runs' medians, and the worst run's 99th percentile. The reads directly follow the load, so part
of the view is not flushed yet, as after a merge.

| Case | Library | HTTP | CLI |
| --- | --- | --- | --- |
| One item at one site | 0.014, 0.056 | 0.084, 0.46 | 7.3, 19 |
| 1,000 rows of one site | 0.22, 0.39 | 0.81, 2.2 | 8.9, 21 |
| One item at 100 sites | 2.9, 3.3 | 3.3, 7.9 | 11, 22 |
| 1,000 tasks of one site, among 100,000 | 3.1, 7.0 | 3.7, 8.7 | 12, 18 |
| Receipt of an old entry | 0.013, 0.046 | 0.15, 0.37 | 6.5, 15 |
| 1,000 entries of history | 1.3, 3.0 | 2.8, 5.1 | 13, 15 |
| Digest | 0.000, 0.001 | 0.14, 0.23 | |
| One durable write | 1.1, 19 | 1.6, 19 | 9.3, 33 |
| One write, until confirmed | 2.1, 8.8 | 2.1, 12 | 9.3, 18 |
| One write, until its event arrives | 0.67, 7.2 | 1.4, 11 | |
| 10,000 writes in one request | 27, 36 | 41, 48 | 60, 88 |

### 1,000 stock rows

Each cell has the median of the runs' medians.

| Case | Library | HTTP | CLI |
| --- | --- | --- | --- |
| One item at one site | 0.001 | 0.14 | 6.3 |
| 10 rows of one site | 0.002 | 0.14 | 6.1 |
| One item at 100 sites | 0.13 | 0.41 | 6.6 |
| The task of one site, among 100 | 0.003 | 0.20 | 6.5 |
| Receipt of an old entry | 0.003 | 0.12 | 6.4 |
| 1,000 entries of history | 0.036 | 1.1 | 11 |
| Digest | 0.000 | 0.11 | |
| One durable write | 0.73 | 1.1 | 8.2 |
| One write, until confirmed | 2.1 | 2.1 | 9.3 |
| One write, until its event arrives | 0.81 | 1.6 | |
| 10,000 writes in one request | 27 | 35 | 54 |

HTTP adds a round trip of about 0.1 ms and the JSON, and the CLI a process start of about 6 ms. A leader proposes at most one small
checkpoint per 2 ms, which sets the time until confirmation for writes that follow each other directly.

### What grows with the data

| Read | Cost |
| --- | --- |
| Tasks, handoffs, reservations or conflicts with a filter | A scan of that whole table, about 30 ns per task. They have no index. |
| One item at every site | Two seeks per site, in the store and in each of up to 16 unflushed layers. |
| History | Decoding the checkpoint that holds the position. |
| A stock card | All history, for each page. |

### Sustained writes

```sh
kumo bench throughput    # 15 hubs and 8 writing devices
```

Every hub confirms and applies **336,000** operations per second (three runs: 310,000 to 351,000), against a goal of 500,000. All 23
processes share an otherwise idle machine of the same kind. The build is commit `ce1c387`.

A hub uses 2.9 µs of CPU time per operation, of which its view takes 1.3 and verifying and packing 0.9. A device uses 2.7 µs, of which its view
takes 1.8. The nodes together use 65 µs, so the goal would take all 32 cores. They keep about 22 busy, because a device writes only while it
has fewer than four unconfirmed requests.
