# Where the time goes in release 0.4.0, on 163 machines

**One run each**, with no injected fault. A model ran them. Runs 1 and 2 are of release 0.4.0 (98b94b5d).
Run 3 adds [the prototypes](collapse-0.4.0.md#prototypes), which were not tuned on this workload, and used other machines of the same sizes.

## The questions

1. How does the main job run at full size? With all 1,215 processes on 32 cores, they wait for a core 83% of the time, which shows only that machine's limit.
2. What happens when every camp returns at once? On one machine, 3 hubs and 15 devices merge those bytes in 305 s, paced by the downlinks. That cannot show what 147 uplinks do to 15 hubs.
3. Does the prototype merge that whole fleet, and what is its next bottleneck? One machine has too few cores for the devices' phase.

| Virtual machines | Cores each | Processes each | Link, with an MTU of 1,500 |
| --- | --- | --- | --- |
| 15 hubs | 4 | 1 | 100 ms to each other. Each sends them at most 100 Mbit/s **in total**; the link emulator gives that to each pair. |
| 147 camps | 2 | 8 | 600 ms, 1% loss each way, and 2 Mbit/s each way, which is four times the `field` upload |
| 1 truck, in run 1 | 8 | 30, and the benchmark | `field`: 512 kbit/s up, 2 Mbit/s down |

The machines' speeds differ by up to a factor of 2, and their cores also run the network's tunnels: 8 to 26% of one core on a hub, in one sample of run 2.
The backlogs of runs 2 and 3 were written within a minute, in requests of 20 operations without keys, so real ones take more bytes.

## The table

Times are seconds from the heal. Three figures are those of 50% / 90% / the last. Limits are computed, and all else is measured.

| | 1. One truck | 2. Every camp returns | 3. The same, prototype |
| --- | --- | --- | --- |
| Work | 240,000 operations of standard data, having missed 9.36 million | 9,408,000 operations; 7,700 to 386,000 per camp | The same |
| **Every node has merged** | **32.5** | **Over 900.** Stopped with 81 devices of 12 camps unmerged. | **65.8** |
| **The stock is final** | **61.0** | Not measured | Not measured; this workload needs almost no reconciles |
| Limit | 25.0: the upload's 1.60 MB at 512 kbit/s | 28: 3 of round trips, 14 for the largest upload at 8.6 bytes per operation, and 11 for the 2.7 MB snapshot | 28. A hub's view needs 12, beside the upload. |
| Time over the limit | 1.3; 2.4 until final | Over 32 | 2.3 |
| Upload, by bytes | 13.6 / 23.9 / 25.9 (98%) | Not measured | Not measured |
| Confirmation, by operations | 16.1 / 25.5 / 27.0 | 284 / 317 / 323. **It stood still from 8 to 144.** | 17 / 30 / 36 |
| Hubs have merged | 26.95 / 26.95 / 26.95 | 324 / 440 / 608 | 36.0 / 36.7 / 36.9 |
| Camp devices have merged | 27.8 / 28.0 / 28.5 | 372 / 853 / over 900 | 56.6 / 64.5 / 65.8 |
| Truck devices have merged | 31.5 / 32.3 / 32.5 | | |
| Hubs and camp devices have the last reconcile | 60.5 / 60.8 / 61.0 | | |
| The long tail | 4.1 | Over 49 | 1.3 |
| A local write, p50 / p99 | Not separable from the benchmark's own link | 0.01 / 0.58, of writes in the first 300 s | 0.01 / 0.03 |
| Write until confirmed, p50 / p99 | 1.6 / 3.1 | **249 / over 850** | **25 / 61** |
| **A node's time up to the 90%, in %** | Camp device; hub; truck device | Camp device; hub | Camp device; hub |
| Computing, where 100 is one core | 4.8; 41; 11 | 10.5; 164 | 1.8; 245 |
| Sending and receiving: the network threads' CPU time | 0.6; 13; 0.5 | 0.6; 13.5 | 0.4; 9.7 |
| Some thread has or awaits a core | 19; 47; 39 | 37; 92 | 4.9; 99 |
| On disk, with no runnable thread | 0.4; 6.5; 1.7 | 0.1; 0.4 | 0.3; 0 |
| Asleep | 80; 47; 60: for the truck's link | 63; 8: for a quorum | 95; 1.3: for the hubs |
| Entries applied: camp device; hub, medians | 241,000; 241,000 | **8.6 million; 18.7 million** | 9,100; 9.4 million |
| Received by a camp device, MB | 2.8 | 45 / 76 / 121 | 2.9 / 2.9 / 3.0 |
| Peak RSS, MiB: largest device; largest hub | 181; 226 | **707; 2,849** | 172; 745 |
| Verification | Every saved operation, all digests and a plain replay | Each log's indexes are confirmed once. The 151 machines at the last length have equal digests. No plain replay. | The same, with equal digests on all 1,191 nodes |

## Why the last were last

**Run 1.** The truck has more work. Its download of 6.0 MB was 98% complete at 30.0 s, and its 30 devices then installed the snapshot and executed the rest together on 8 cores.
The camps have no tail. After the merge, **the leader planned its reconciliation on one thread**: a plan of 12.6 s had begun during the upload, the next took 21.2 s, and a third took 14.3 s and wrote nothing.

**Run 2.** The hubs were busy, and then lost their quorum although all were alive. [Another entry](collapse-0.4.0.md) has the causes.

| Seconds | 4 | 8 | 30 | 120 | 150 | 180 | 240 | 300 | 330 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Hubs that report a quorum | 15 | 4 | 0 | 0 | 12 | 1 | 15 | 13 | 12 |
| Greatest confirmed length, millions | 0.06 | 0.16 | 0.16 | 0.16 | 0.31 | 1.1 | 2.5 | 7.3 | 9.46 |
| The median hub's core thread, % of a core | 17 | 64 | 85 | 26 | 69 | 71 | 73 | 71 | 62 |

- A hub's `/v1/status` took up to 49 s, so those columns are approximate. Hubs wrote 239 anchors, and one said that saved entries "depend on missing entries".
- Without a quorum, hubs sent their anchored tails to the camps. The 12 last camps had ordinary backlogs, of 7,700 to 65,000 operations. In the one that was examined, the devices had **stored a snapshot
  four minutes earlier, but their views were still applying old checkpoints** below a tail of 0.8 to 2.5 million entries, on saturated cores. The last hub lagged in the same way.

**Run 3.** One leader kept its quorum throughout, and confirmed 260,000 operations a second. The hubs are then the bottleneck twice.

- Until 36 s, the median hub used 2.5 cores: 46 s in its compute pool, 17 s in the posting index, 12 s in the view and 10 s in the core thread. **The downlinks were idle.**
- From 38 to 55 s its compute pool used about 2.3 cores, and camps finished between 47 and 66 s although each received the same 3 MB. Inferred from the manual: a hub encodes the same row stream
  anew for each camp, three at a time. The last camps' machines were over 75% idle.
- A fresh write waits for the whole merge, since its camp gets no checkpoint.
