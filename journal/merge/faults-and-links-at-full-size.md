# The return of every camp, with faults and on other links

## The question for separate machines

With steps, what do a lost leader, seven lost hubs, a paused majority, a split of the hubs, a partial return and other links add to the return of 150 camps?
One machine cannot answer that: the 15 hubs alone keep 30 cores busy, so any run there measures the machine.

The hubs are the subject, so the smallest cluster has 15 hubs of 4 cores, and 25 machines of 4 cores with six camps each. A camp has one process,
and eight signed logs. Its uplink is emulated on its machine.

After the changes below, does the return meet its goal with all 1,200 processes, and does a split heal within 60 s? Those processes need 75 machines of 4 cores.

## The runs

A model made each run once, with 9.6 million operations of standard data. Uplinks have 600 ms, 1% loss and 2 Mbit/s each way unless a row says otherwise.
Hubs are 100 ms apart, and each sends the others 100 Mbit/s in all. The machines' speeds differ by up to a factor of 2. **No run had the plain replay.** Those that ended with the benchmark had equal digests.

| 122308b1, one process per camp | Merged, s | Last confirmation, s | A camp's download, MB | Decided after its backlog, p99, s | Largest hub, MiB |
| --- | --- | --- | --- | --- | --- |
| No fault | 54.2 | 36.7 | 9.9 | 3.0 | 534 |
| Seven followers are lost after a quarter | 57.9 | 51.9 | 10.7 | 4.4 | 584 |
| `field` uploads, and the leader is lost after a quarter | 59.9 | 43.6 | 10.6 | 3.6 | 923 |
| `bgan`, with 30% of the camps on `starlink` | 47.9 for those; the run was ended at 100 | 47.9 | 107 on `starlink` | 3.4 | 511 |
| Seven hubs and half of the camps are split off for 75 s | 108 after the split | 29 after it | 17.8 | 27 | 925 |

Seven lost hubs added 3.7 s, where the goal is 8. Their restart logged a warning about a gap in the history, which failed that benchmark after its digests; the warning was false, and is removed.
With `field` uploads and a lost leader, the merge was within the limit of 66 s that was computed without any overlap of upload and download.
The `starlink` camps merged with the hubs, which waited for the last `bgan` upload. They kept up, and so got the entries instead of steps.
A paused majority and a partial return were not run.

## The split

| Cause of the 108 s | Evidence | Change |
| --- | --- | --- |
| A fast-forward examined every entry of an anchored tail again, on the core thread. | 13 s on a hub and 10 s on a device, and five changes of the leader | Only if an anchor's writer has gained or lost its role |
| The minority's camps tried seven lagging hubs in turn, and got a snapshot before their step. | Their logs; 85 MB of repeated uploads, and downloads of up to 35 MB | See [the slow hub](slow-hub.md#what-the-first-version-got-wrong). |

With both, on 525b6a94, every node had all operations **48.1 s** after the split, where the goal is 60. The hubs took 20 to 33 s. A mistake in the partition had ended the benchmark's process, so that run
had no fresh writes and no comparison of digests, and its times are from each node's status, read about once a second.

## With all 1,200 processes

One run of 525b6a94, with two camps on each of 75 machines.

| Measure | Result | Goal |
| --- | --- | --- |
| **Every node has merged, s** | **56.8**, from [76.7](where-the-time-goes-0.5.0.md#with-steps) | 40 |
| Upload: 50% / 90% / last, s | 3.4 / 12.6 / 30.0 | |
| Confirmation | 18.3 / 29.5 / 33.8 | |
| Hubs have merged | 33.9 / 33.9 / 35.9 | |
| Devices have merged | 47.8 / 50.1 / 56.8 | |
| Longest time without a checkpoint, s; applies per entry | 0.6; 1.00 | 0; 1.05 |
| A camp's download, MB: median / largest | 10.1 / 10.8 | 1.5 times the rows, which are about 5.7 |
| Largest RSS, MiB: hub / device | 581 / 207 | 512 / 160 |
| Slowest status, s: hub / device | 0.37 / 0.23 | 1 |
| A fresh write until decided after its camp's backlog, p50 / p99, s | 1.2 / 3.2 | p99 of 3 |
| A hub up to the 90%, in % of a core: computing; sending | 224; 18 | |
| … in % of the time: runnable; on disk; asleep | 89; 0.1; 11 | |
| A hub's CPU time, s: bulk; view and its loads; index; core; compute; network | 27; 26; 24; 15; 10; 9 | |
| A device up to the 90%, in %: computing; runnable; asleep | 9; 24; 76 | |

This is not quite the earlier setup: the uplinks are emulated, so the benchmark's requests no longer share them, and the machines' MTU is larger.

**The download stands in the way.** The hubs are done at 34 s, but a camp's link is full from 10 s on, and its 10.1 MB take until 48 s. [The rows once](../codecs/step-codec.md) would take 23 s.
Early steps repeat rows that later backlogs change again, and a single late step cannot start before 34 s. The last ten devices had ordinary downloads; after the 90%, devices waited for a core for most of their runnable time.
