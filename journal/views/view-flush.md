# Flushing on a budget

## Problem

The view was flushed 4 s after each merge, and every 5 minutes. A few thousand scattered keys touch most pages, so each flush rewrote the
view: once for each live snapshot capture, once for the rest, and once more in compaction. Each import of outcomes did the same. All of it synced on the view thread.

## Design

- An idle view is flushed above 8 MiB of changes, counted after merging its layers, or 300,000 entries to replay. A busy one allows twice as much.
- The store is lent to a job on another thread. The worker waits for it only at 32 MiB, before a snapshot is installed, and at shutdown.
- One commit ends at the newest capture. Older captures keep their layers until they are released.
- If a commit would trigger a full compaction, it copies the unchanged pages too, as a new generation. Compaction then only deletes tables.
- Imported outcomes are committed by themselves.

## Measurements

On a loaded machine; the changes were not measured apart. A LAN merge of 240,000 standard operations with 6 devices, two runs. The first "after"
run lacks the merging of layers and has an idle budget of 16 MiB.

| A device that stayed | Before | After |
| --- | --- | --- |
| Disk writes, MB | 29.4, 30.8 | 14.7 (it reached the budget), 3.0 |
| View and flush CPU, s | 0.46, 0.44 | 0.40, 0.31 |
| Peak RSS, MiB | 47, 42 | 52, 55 |
| Idle RSS before the merge, MiB | 21, 21 | 25, 27 |

Consecutive merges flush every second time, which gives 9 MB per merge for this view, and more for a larger one. **The goal of 8 MB is met only by a merge
that does not reach the budget.** Idle memory grows by the unflushed rows; on rich data, with the 16 MiB budget, it went from 28 to 56 MiB, which led to the lower one.
A restart after a crash replays up to a merge, which is 0.3 to 0.6 s of CPU on this machine. A clean stop still flushes.

4.9 million operations under sustained load, in MB that the view and flush threads wrote, one simultaneous run each:

| | Hub | Two devices |
| --- | --- | --- |
| 0.1.0 | 270 | 298, 300 |
| With the full compaction at a quarter of dead items | 300 | 256, 259 |
| Now | 176 | 130, 117 |

The full compaction therefore has no visible cost at a million rows.

## Deltas

The budget only spread the cost. On full-size data a flush still wrote the whole view, 13 to 72 MB, for 3 MB of changed rows, and an idle device kept 8 MiB.

Runs of changed rows had been rejected by an estimate for a view of 12 MB. That was wrong for real views, which grow with the open tasks.
Now each commit is a new generation: a delta of changed rows, or a new base. The library's compaction is no longer used, and neither is the merging of idle layers.

| Option | Result |
| --- | --- |
| One delta, rewritten by each flush | By estimate 11 MB per flush on standard data and 35 MB on rich data |
| **Up to four deltas, and a new base at 40% of its size** | A delta is 2.3 to 2.7 MB and takes 24 to 33 ms; on rich data 3.6 to 3.9 MB. With the bases, by estimate 8 and 17 MB per flush. |
| A new base at 100% | Less written, but 1,215 views at twice their size do not fit one disk |

| MB written per merge, one run each | Before | After |
| --- | --- | --- |
| Field, standard, 9.36 million missed: a device that stayed; a truck device | 30.9; 46.5 | 8.0; 30.2. A later build, whose job threads also ran: 14.0; 30.7 |
| The same on rich data | 35.1; 171 | 11.4; 102 |
| LAN, nothing missed: the device that stayed | 14.3 | 5.9 |

The price is in reads: two deltas add 8 to 15% to [applying](view-apply-cost.md#on-real-checkpoints), and a short scan reads one page of each. Deleted rows
keep their space until the next base. Since a flush is cheap, the idle budget went from 8 to 4 MiB.

A delta has a format byte that 0.1.0 does not know, so that release empties the store instead of reading or updating only its base.

## Compression

Installing a snapshot of 6 MB wrote a base of 36 MB, which was most of a truck device's disk writes. Pages are now compressed with LZ4, by the library.
The same view took 7.4 MB instead of 19.5. Applying 240,000 entries in checkpoints of 1,500 took 1.36 to 1.72 s of CPU, against 1.30 to 1.53 s
(simultaneous runs at a load average of 160). In a profile of that benchmark, decompression has 8% of the samples. Each table names its compression, so stored views open unchanged.

## Spills

A spill's commits and files are now a queue that jobs write, and reads include the queue. The view thread waits only when a second segment is due
before the first is written, or when it undoes more than four. A full disk leaves the queue in memory, instead of discarding the overlay.
