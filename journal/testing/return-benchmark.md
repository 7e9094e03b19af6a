# The benchmark of the camps' return

## Problem

Release 0.4.0 collapsed when every camp returned on 162 machines, and no benchmark could show it. The run needed five scripts, wrote its backlogs without keys
in requests of 20 operations, and had no plain replay. On one machine, the link emulator hid the trigger: it gave each pair of hubs 100 Mbit/s, where a real hub has that in total.

## Design

`kumo bench return` records samples, and computes its table from that recording alone. So a run that times out has the same table as one that ends, and the time of the heal and the
thread times of other hosts can be added afterwards. The observer polls each node in a task of its own, because a collapsed hub took up to 24 s to answer.

| Choice | Other option | Why |
| --- | --- | --- |
| The benchmark signs every backlog, and sends it to one device of the camp. | Each host signs its own. | Each host would need a plain replay of the initial stock, and 77 MB of fingerprints would have to reach the verification. Not built. |
| Hosts append their thread samples to a file. | Per-thread metrics in the node. | A node cannot sample whether it sleeps or waits for the disk without changing that, and earlier releases have no such metric. |
| Backlogs are log-logistic quantiles. | Log-normal draws, or Zipf. | With a ratio of exactly 50, the largest of 150 camps has 384,000 of 9.6 million. Log-normal quantiles give about 350,000, and Zipf a million (computed). |

The same profiler now serves `kumo bench merge --profile`, and replaces `scripts/profile_merge.py`. It omits that script's machine-wide figures and the kernel function of a blocked thread.

## Reproducing the collapse

One run each of 0.4.0 on 32 cores, beside other builds, with rich data, fast uplinks, and the hubs on 20 cores.

| Load | Setup, s | Confirmed | Longest time without a checkpoint, s | Median hub without a quorum, s | Anchors | Median hub's applies per entry |
| --- | --- | --- | --- | --- | --- | --- |
| 6 million, 100 camps of 4, a signature per entry | 172 | 2% in 45 s | 41 | 38 | 66 | 3.9 |
| 4 million, 100 camps of 2, a signature per 50 entries | 38 | 4% in 40 s | 33 | 28 | 47 | 10.7 |

The guess that signing would dominate the setup was wrong. In a `perf` profile with camps of 4, the benchmark had 19% of the samples, and the nodes' compute and core threads 71%, mostly to verify
signatures. `--entries-per-signature` avoids that. It is 1 by default, because a relay in the field has one run per entry to upload.

## Wrong measures

- **A camp's download** was first that of its busiest device. On `bgan` that gave 1.5 MB in 34 s, which is more than the link carries: the relay passes the data on with less compression.
  It now counts only a device that is linked to a hub.
- **A hub's tail** was first counted against its view, whose lag then looked like 875,000 unconfirmed entries. It is now counted against the hub's checkpoints.

## The limit

The limit adds the upload and the download, and the table shows its parts. The quick run of the manual beats that sum, with 8.8 s against 10.5, because its camps download during the upload.

## The overload test

`fault_tests/replication/returning_camps_overload_hubs.py` returns twice the admission window to five hubs. One run each, on four busy cores; the figures are those of the worst hub.

| Nodes | Anchors | Unconfirmed entries | Applies per entry |
| --- | --- | --- | --- |
| 0.4.0 | 96 | 1,576,000 | 1.44 |
| With credit | 0 | 307,000 | 1.00 |
| 0.4.0, three hubs paused for 4 s | 52 | 1,516,000 | 1.53 |
| With credit, the same pause | 0 | 452,000 | 1.39 |

During the pause, the other hubs seem to execute their tails, so that case allows one more execution of a window.
It then failed in CI with 1.84. The first response removed its limit, which a reviewer refused, and that was reverted.
By the code, a view without a quorum executes its tail a second time to get undo records, and reorders without a delay. A hub that loses its quorum under load now
tells its view to expect checkpoints until it would anchor. The view still shows the tail 2 s after the last progress.
Debug builds on a busy machine, side by side: 1.20, 1.21, 1.21, 1.24, 1.28 and 1.49 with that change, and 1.14, 1.37, 1.43 and 1.545 without.
An idle release build without it had 1.53, 1.61 and 1.71. The ranges overlap, so the gain is not established, and the case may fail again.

Without a pause, the limit is 1.05. That depends on how quickly checkpoints
follow each other, so the case is an extended one: with the first version of credit and a million operations, a debug build gave 1.09.

## Verification

The plain replay checked 2.4 million entries in 16 s on four busy cores. Its one thread had 36% of the samples, the parsing of history pages 40%, and the hub that served them 23%.
The replay is sequential by design, so it was not changed.
