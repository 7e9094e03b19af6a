# Where the time goes in the truck merge

```sh
scripts/profile_merge.py /tmp/profile target/release/kumo --links field
```

That script is in release 0.4.0. `kumo bench merge --profile` has since replaced it.

This is the full size: 15 hubs, 1,170 camp devices and a truck of 30, which merges 240,000 operations and has missed 9.36 million.
**All 1,215 processes shared one idle machine with 32 AMD EPYC cores and one disk**, because no cluster was available. So the table shows that
machine's limit, and not a fleet's: [163 machines](headline-0.3.0.md) took 30 and 47 s. The product code is that of fb844022, in a release build.
Both runs verified their results. [The manual](../../docs/benchmarks.md#where-the-time-goes) defines the samples.

## The table

Every figure is measured, unless it is marked as computed or inferred. Times are seconds from the heal.

| | Run 1 | Run 2 |
| --- | --- | --- |
| **Every node has merged** | **79.3** | **85.8** |
| Limit of the link, computed: the uploaded 1.59 and 1.78 MB at 512 kbit/s | 24.9 | 27.7 |
| Limit of the cores, computed: the nodes' 2,134 and 2,343 CPU seconds, each until it merged, over 32 | 66.7 | 73.2 |
| The time over the cores' limit; over the link's | 1.19; 3.2 | 1.17; 3.1 |
| **Phases: 50% / 90% / last** | | |
| Upload, by bytes; the last figure is 98%, since the link never falls silent | 22.7 / 40.1 / 42.4 | 25.1 / 47.6 / 59.3 |
| The truck's download, likewise | 41.4 / 53.0 / 56.2 | 31.4 / 55.0 / 81.8 |
| Confirmation, by operations | 26.4 / 63.9 / 64.2 | 40.3 / 63.4 / 63.6 |
| Hubs have merged | 64.3 / 64.5 / 64.5 | 70.5 / 79.4 / 80.3 |
| Camp devices hold the last checkpoint: 8 of them, polled with a lag | 72.2 / 73.0 / 73.0 | 79.4 / 81.2 / 81.2 |
| Camp devices have merged | 71.8 / 71.9 / 72.0 | 79.0 / 79.7 / 80.6 |
| Truck devices serve what they missed | 78.4 / 78.8 / 79.3 | 78.9 / 80.5 / 85.8 |
| Truck devices have merged | 78.4 / 78.8 / 79.3 | 79.5 / 80.6 / 85.8 |
| All nodes | 71.8 / 71.9 / 79.3 | 79.0 / 79.7 / 85.8 |
| The long tail | 7.4 | 6.1 |
| **Single requests during the merge, ms: p50 / p99** | | |
| Local read | 1.1 / 40 | 1.0 / 30 |
| Local durable write | 493 / 11,331 | 22 / 8,053 |
| Write until confirmed | 14,975 / 36,740 | 15,758 / 38,855 |
| **A node's time up to the 90%, in %: camp device; hub; truck device** | | |
| Computing | 2.0; 16.4; 3.1 | 1.9; 23.2; 5.0 |
| Sending and receiving: the CPU time of the network threads | 0.2; 4.4; 0.2 | 0.2; 4.3; 0.3 |
| Waiting for a core: the runnable share less those two | 83.2; 76.1; 39.7 | 72.2; 68.7; 62.0 |
| On disk, with no runnable thread | 4.6; 0.7; 35.8 | 3.6; 0.9; 13.7 |
| Asleep: waiting for the link or the quorum | 10.0; 2.4; 21.2 | 22.0; 2.9; 18.9 |
| **What overlaps those shares** | | |
| A camp device's view thread, s: on a core; waiting for one | 0.99; 53.9 | 0.97; 43.7 |
| The sync thread waits for the disk's queue, s: camp device; hub | 28.3; 30.7 | 17.8; 17.8 |
| The truck's uplink transmits, % of the time up to the 90%, computed | 35 | 35 |
| The cores until the last confirmation, %: user code; kernel; idle or awaiting the disk | 68; 30; 3 | 70; 28; 3 |
| CPU seconds up to the 90%: camp devices; hubs; truck; benchmark | 1,827; 229; 72; 48 | 1,933; 323; 124; 48 |
| Written to the disk, GB: up to the 90%; in the tail | 7.8; 4.9 | 12.2; 2.7 |
| **The last nodes** | All 30 of the truck | One of the truck, about 5 s after all others |

A node counts as waiting for a core if any of its threads does, a background job included. The view thread's row is the part that delays the merge.

## Link or quorum

A sleeping thread does not say what it awaits, so this comes from the progress against time, which only run 2 recorded.
From 24 to 39 s, confirmation stayed at 47% while the upload went from 48 to 87%. The hubs' sync threads were blocked for all of that time, and
hardly at all in the 24 s before or the 27 s after 42 s. Inferred: **the quorum waited for the shared disk for 15 s**, and the nodes for the quorum.
The link was idle for two thirds of the merge, so little of the sleep can be its fault.

## Why the last were last

- **The truck has more work, and waits for the shared disk.** In run 1 its download was 98% complete at 56 s, but its first device finished at 76 s. A device's flush
  thread had been blocked for 31 s, and its view thread did 0.9 of its 1.6 CPU seconds in the tail, where it waited 4.2 s for a core. The nodes wrote 4.9 GB
  meanwhile. Inferred: that work is the snapshot's installation and what follows it, and the writes are the finished devices' flushes.
- In run 2 the download reached 98% only at 81.8 s. Why one device then needed until 85.8 s was not determined.
- **The camps have no tail, and no slow camp.** Their last 10% were spread over 78 and 71 camps. Their view threads used 1.00 and 0.96 s, against 0.98 and 0.99 s in the first 10%.
- **They finish together:** all within 0.4 s in run 1, 7 s after the hubs, and three quarters between 78 and 81 s in run 2. That suggests one common wait. In run 2 the hubs' sync threads
  were blocked again from about 71 s, but stayed so until 85 s, so the cause is not established.

No fault was injected, and all nodes had the same cores.

## What stands in the way

1. **The CPU time of a camp device.** The machine is busy, so each node needs less to do. The merge is within twice the cores' limit, but that limit counts what today's code spends,
   some of it per second rather than per operation. To reach the link's 25 s, a node may use 0.66 s. A camp device uses 1.6 s: 1.0 to apply, and 0.2 to 0.3 in its compute pool. The kernel's
   share of the machine, nearly 30%, was not profiled.
2. **One disk for 1,215 nodes.** The hubs' syncs queue behind the devices' 8 to 12 GB. That is the likely cause of the p99 of writes too. Separate machines do not have this wait.
3. **Then the link:** 6.6 bytes per operation. With 41 processes the merge is [within 12% of it](../../docs/performance.md#the-truck-merge-on-one-machine).

## What distorts these figures

- The link emulator competes for the cores. The benchmark's threads ran for 42 s and waited 454 s until the last confirmation of run 1, so the links were probably slower than their profile.
- **In run 2 the emulator ran out of file descriptors** during the merge, and refused hundreds of sockets. The limit was probably 20,000. Run 1 logged no such error, so prefer it.
- The sampler used 70 CPU seconds in run 1, under 3% of the machine. No run without it was made.
- There are two runs, not three. A third ran, but those error messages displaced its output, and that of the daily checks below.

## The hubs' CPU time after the bug fixes

[The fixes](../bugs/0.3.0/cost.md) had doubled a hub's CPU time in the daily check, and the time until all nodes are idle. The suspect was the reconciler's reading further back.
**It is the reconciler, but mostly its clock comparisons.** To give each count its variance, `divide_delta` replays all of a row's postings once for each of up to 64 counts.
For each posting that causally followed the count, it also compared their clocks, which decides only whether the order is certain. `divide_delta` discards that.
`Timeline::compute_balance` now omits the comparison, which cannot change a balance.

These are single runs of the daily check with 2.34 million missed operations, in the `fast` profile except for the release. The machine was busy, so they are CPU seconds, from `/proc` and from `perf` at 29 Hz.

| | 2dee6307 | Before the change | After |
| --- | --- | --- | --- |
| The reconcile thread, mean of three hubs | 2.7 | 5.4, 5.5 | 4.2 |
| Planning, sum of the hubs | | 10.7 | 6.0 |
| Of that, `divide_delta` | | 6.3 | 2.6 |
| Of that, reading postings | | 2.4 | 2.0 |
| Of that, clock comparisons from all callers | | 6.9 | 3.2 |

No other thread of a hub grew by more than 0.1 s. On the idle machine, the whole daily check with its setup and verification took 257 and 239 s before, and 225 and 227 s after, alternately.
Those runs' hub CPU times, idle times and verdicts were lost. [Later runs](../bugs/0.3.0/cost.md) show that **a hub still uses 1.6 times the CPU time of the release**.

What remains compares the truck's postings with each concurrent count, and converts both timestamps anew each time. Converting each once per row was not tried.
In all four small runs, the release's included, a second hub also planned soon after the first, which implies a change of leader. Its cause was not examined.
