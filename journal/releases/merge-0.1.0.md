# The merge of release 0.1.0

The figures that the manual gave before the adaptive codecs and QUIC. Unless a section says otherwise, they are of a release build on an idle
32-core AMD EPYC guest, with a backlog that concurrent writers wrote over HTTP.

## The truck merge

30 devices return with 8,000 operations each, into a view of about 1 million rows, while the other devices write 28
operations per second.

```sh
kumo bench merge --confirmers 3 --devices 31 --missed-operations 0    # small: nothing missed
kumo bench merge                                                      # fleet: 9.36 million missed
kumo bench merge --links field
```

Each cell has the median and the worst of three runs. The fleet's `lan` column has both of two runs.

| | Small, `lan` | Fleet, `lan` | Fleet, `field` | Goal |
| --- | --- | --- | --- | --- |
| Commit | `ce1c387` | `f8adcc0` | `0829ee5` | |
| Processes | 34 | 1,215 | 1,215 | |
| Seconds until the devices that stayed have merged, p99 | **0.52**, 0.57 | 17.2, 23.0 | 46.0, 47.8 | 1, small |
| Seconds until every peer has merged | 0.67, 0.69 | **29.4**, 44.7 | **46.0**, 47.8 | 15 `lan`; 60 `field` |
| Its ratio to the time that the upload's bytes need | | | 1.11, 1.15 | 1.2 |
| CPU seconds per device that stayed | 0.37, 0.38 | 0.46, 0.61 | 0.68, 0.76 | 0.25 |
| Bytes received per operation | 8.9, 9.0 | 9.8, 9.9 | 11.9, 11.9 | 12 |
| Applies per entry | 1.00, 1.00 | 1.00, 1.00 | 1.00, 1.00 | 1.05 |
| Peak RSS, MiB: device that stayed | 47, 48 | 55, 60 | 48, 48 | 64 |
| The same on the truck | 88, 98 | 101, 112 | 93, 96 | 64 |
| Idle RSS, MiB, of which about 15 are the shared binary | 19, 19 | 25, 25 | 24, 24 | 20 |
| Local write p99, ms | 10, 45 | 7,475, 12,049 | 422, 565 | 10 |
| Local read p99, ms | 12, 17 | 12, 16 | 13, 14 | 5 |
| Write to confirmed p99 before the merge, s | | 4.2, 6.1 | 1.02, 1.03 | 1.2, `field` |
| The same during it | 0.32, 0.37 | 17, 24 | 2.6, 2.8 | 3, `field` |
| Truck link, MB, median: up; down | 2.5; 0.04 | 2.7, 4.5; 5.6, 6.6 | 2.7; 5.6 | |

The CPU time ends with the merge. A device flushes and compacts its view 4 s later, which takes about 0.1 s more. The fleet's runs need about
60 GB of disk. In the small merge a p99 is the slowest of about 20 writes or 70 reads.

### What limits it

| Stage | Floor | Fleet, median |
| --- | --- | --- |
| Upload on `field` | 2.66 MB at 512 kbit/s: 41.5 s | The backlog is confirmed after 44.6 s. The first 2.2 s pass before 2% are uploaded. |
| The truck's catch-up on `field` | 5.6 MB at 2 Mbit/s: 22 s | 32 s, during the upload |
| Fan-out and applying on `field` | A round trip, and one batch | 1.4 s |
| Upload, verification, ordering and confirmation on `lan` | About 0.2 s of one hub's core, estimated | 3.0 and 3.8 s, on cores that the devices already saturate |
| Decoding, ordering, reading rows and applying on a device | 0.29 s, the sum of the prototypes' stages | 0.38 and 0.48 s of the view thread |
| Verifying, storing and relaying on a device | One hash and one write of 2.4 MB: about 0.01 s | 0.08 and 0.13 s of the core, network and sync threads |
| 1,170 devices on 32 cores | 11 s at 0.30 s each | 17 and 22 s, at 0.46 and 0.61 s each |

The view thread's profile is flat: reading the store's pages takes about a sixth, decoding a fifth, and applying a tenth. On `field` the same
entries arrive in many more batches, and each reads many of the pages again. journal/merge/truck-merge.md has the profiles.

**In the fleet's `lan` merge the last device finishes 12 to 22 s after the others, and local writes take seconds.** All 1,215 processes share one
disk. The devices that finish first flush about 20 MB each, which saturates it, and a device that is still merging then waits seconds for each
sync. That was traced with 600 devices. Why the last device still needs syncs at that point is not known. In one run of `ce1c387`, some writes took
174 s to be confirmed, also for an unknown reason.

## The merge on separate machines

All 15 hubs and 1,200 device processes ran on 63 virtual machines (AMD EPYC, 4 GiB per core), with the
full standard workload: 240,000 operations merged into 1.07 million rows, and 9,360,000 missed. Every
run was verified over all 10.5 million entries. Traffic is tunnelled through the machines' own cores, and their
speeds can differ by a factor of 2.

| Machines | Cores | Processes each | Link, with an MTU of 1,500 |
| --- | --- | --- | --- |
| 15 hubs | 4 | 1 | To other hubs: 100 ms round trip, 100 Mbit/s per hub |
| 47 camps | 4 | 25 (one has 20) | To hubs: 600 ms, 1% loss each way, 2 Mbit/s each way |
| 1 truck | 8 | 30, and the benchmark | To hubs: 600 ms, 1% loss each way, 2 Mbit/s down, 512 kbit/s up |

```sh
PLAN="--hub-hosts $HUBS --camp-hosts $CAMPS --confirmers 15 --camps 48 --devices 1200"
kumo cluster host --directory DIRECTORY --host HOST $PLAN --offline-devices 30    # on 62 hosts
kumo bench merge $PLAN --truck-link up_kbit=512,down_kbit=2000 --warmup-seconds 5 --interactive --json
```

Benchmarks explains the procedure. The setup takes 130 s, and the
verification 30 s.

### Results

Seconds from the heal; each column is one run. In the last two, the leader was cut off silently and lost power, with its
unsynced writes and its boot marker, and was restarted 15 s later. The merge includes that hub.

| | No fault | No fault | Power loss at 16 s | Power loss at 10 s |
| --- | --- | --- | --- | --- |
| First operation of the backlog confirmed | 5.4 | 6.9 | 5.2 | 5.4 |
| Whole backlog confirmed | 42.7 | 45.1 | 44.4 | 57.9 |
| Fleet merged: median; p99 | 43.9; 45.8 | 46.2; 48.2 | 45.5; 47.6 | 59.3; 60.7 |
| Last truck device merged | 42.7 | 45.1 | 44.3 | 75.1 |
| **Every peer merged** (goal: 60) | **45.8** | **48.3** | **47.6** | **75.1** |
| The upload's floor; the merge's ratio to it (goal: 1.2) | 38.6; 1.19 | 40.9; 1.18 | 39.4; 1.21 | 45.0; 1.67 |
| Longest time without a checkpoint (goal: 2; sampled each second) | 1.0 | 0.7 | 1.6 | 1.4 |
| Write to confirmed in the fleet: median; p99 (goal: 3) | 1.6; 3.9 | 1.5; 4.5 | 1.5; 12.0 | 1.0; 4.5 |
| Its p99 before the merge (goal: 1.2) | 2.6 | 2.5 | 1.8 | 1.6 |
| Truck link, MB: up; down | 2.5; 5.5 | 2.6; 5.5 | 2.5; 5.4 | 2.9; 5.6 |
| Heads per entry of the backlog | 1.39 | 1.46 | 1.36 | 1.59 |
| Bytes per operation at a fleet device (goal: 12) | 10.9 | 10.9 | 10.8 | 11.7 |
| Applies per entry (goal: 1.05) | 1.00 | 1.00 | 1.00 | 1.00 |
| CPU seconds: fleet device; truck device; hub | 0.79; 1.24; 8.0 | 0.88; 2.80; 7.3 | 0.86; 1.39; 6.9 | 1.14; 1.78; 10.6 |
| Peak RSS since process start, MiB: fleet; hub | 181; 145 | 189; 156 | 181; 159 | 174; 158 |

The first run is of `956c5c5`, and the last two of a build some commits before it, all with `--profile fast`. The second is a release
build of `ac6ad5c`, in which the truck could also dial the camps, with no delay.

**These builds precede the release.** A relay now dials other hubs before its own times out, a new uplink starts with the window that the last
one measured, and upload batches are half as large. Those changes were measured on fewer machines only.

### Misses

- **The last run.** Its upload took 13 s longer, and the truck's catch-up averaged 80 kB/s on a link of 250 kB/s. The truck
  was probably linked to the hub that failed. A reproduction on 7 machines had a failover of 11 to 15 s, and a send window that needs
  about 9 s to open during an upload, on each connection.
- **Write to confirmed.** Everything behind a lost packet waits for its retransmission, so even an idle fleet misses the goal at
  1% loss. The p99 of 12 s is probably that of the camps that lost their hub.
- **CPU** includes 45 s of following the fleet's own 28 writes per second. On one camp's machine in the second run, the view thread took
  about 0.7 s per device, the core thread 0.12 s and the network thread 0.05 s.

### Limits of this setup

- A camp's uplink has 2 Mbit/s in both directions, not 512 kbit/s up.
- The benchmark's probes cross each camp's rate limit, so its write and read latencies (median 12 and 7 ms,
  p99 about 270 ms) include that queue and the network, and say nothing about a local client.
- Peak RSS includes the setup, in which every device applies 9.36 million operations at full speed.

## Failures in mid-merge

97 processes of a release build of `ce1c387`, behind the link emulator, on 6 cores of a machine whose load average was 130 to 340.
Their data was on a tmpfs, so a sync cost nothing.

```sh
kumo bench merge --confirmers 7 --devices 90 --camps 5 --links field --missed-operations 1500000 OPTIONS
```

| Options | Runs | Every peer merged, s | Floor, s | Write to confirmed in the camps, p99, s | Confirmation pause, s (goal: 2) |
| --- | --- | --- | --- | --- | --- |
| `--kill leader --silent` | 3: median, worst | 45.0, 54.7 | 42.1 | 7.1, 8.1 | **1.23**, 1.24 |
| `--kill camp-relay --silent` | 1 | 44.3 | 41.2 | 7.8 | 0.19 |
| `--kill truck-relay --silent` | 1 | 51.0 | 43.9 | 1.8 | 0.13 |

**A silent failure costs the nodes behind it 5 to 10 s**: the wait for an answer, which grows
with the queue on a busy link, and three round trips to the next hub. That is the p99 where a camp loses its relay or its hub. It is
probably also the run of 54.7 s, if the truck's hub was the leader.

## A link that drops

The same command, with `--truck-link online_s=4,offline_s=8` and its like. `7a07101` stands for a `--profile fast` build with that commit's
networking code, on an idle machine with 8 cores.

| Link | Build | Every peer merged, s, each run | Floor, s |
| --- | --- | --- | --- |
| 4 s online, 8 s offline | `ce1c387`, as above | 158 | 131 |
| The same | `7a07101` | 135, 144, 159 | 122 to 131 |
| 4 s online, 16 s offline | `7a07101` | 583, 703 | 298 |
| 2 to 6 s online, 8 s offline, over the kernel's TCP between 7 machines; 5 hubs and 60 devices | `7a07101` | 669 | 271 |

- **An outage shorter than the timeout** costs only its own length in the emulator, which has no retransmission backoff.
  **The last row is the better guide to a real link**, where most connections do not survive 8 s.
- **A new connection** spends 1.2 s on handshakes, starts slowly, and repeats the batch that was in flight. The last two rows uploaded
  3.8 and 5.8 MB for a backlog of 2.6 MB, and their floors count those bytes.
- A snapshot download continues across connections and hubs. If it is slow, the truck may jump again afterwards: three times in the last row.

## Three trucks

With `--trucks 3 --devices 150`, every peer had merged after 64.9 s against a floor of 44.0 s, and write to confirmed had a p99 of 22 s.
That is one run on 8 cores, of a `--profile fast` build shortly before `7a07101`. The trucks deliver 190 kB/s, which fills three quarters of
every camp's downlink, and the 157 processes needed about 59 s of those cores.
