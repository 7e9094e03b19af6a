# A truck device's memory

## Problem

A truck device peaked at 220 MiB against 111 in 0.1.0, because the [fresh view](view-scheduler.md) executes the crew's 240,000 entries. By the sizes of
its arrays, their undo records take about 62 MiB. Every checkpoint of the fleet then sorts before all of them. Each reorder left dead values, until
the window was compacted, which holds two copies, or spilled, and the next checkpoint discarded the spill.

## Options

| Option | Result |
| --- | --- |
| Records refer to the graph's entries instead of copying payloads | Not built. It saves about 12 MiB, but pins whole batches of a spilled graph. |
| A smaller window | Not built. A late write into 200,000 entries needs all of their records. |
| Free the records only while a snapshot downloads | Not built. The peaks are before and after the download. |
| **No records while checkpoints are expected and have not confirmed the tail's order** | Chosen |

Such a tail is executed like confirmed entries, and only its rows and outcomes stay. Each displacement executes all of it again, so the view thread's
time did not fall. The first checkpoint that matches its order costs one more execution, with records. Without a quorum nothing changes.

In a field merge with 9.36 million missed standard operations, the median truck device's private memory peaked at 101 MiB instead of 141, one run each.
The truck's relay went from 200 to 181 MiB, since it also runs the codecs.

On rich data the largest device went only from 232 to 214 MiB of RSS. That peak is in the first 4 s, when the crew's entries probably get records
because no hub has answered yet. Freeing them as soon as the node was catching up gave 218 MiB, and was dropped.

**A fault that 24 seeds missed and the 57th found:** entries that were discarded, and reordered before their next execution, had no `reordered` event.
Undoing a spilled segment had the same gap.

## Before a hub answers

Under rules 5 the peak was again in the first 5 s: 140 MiB of private memory, against 77 during the download. The crew exchanges its backlogs before
the uplink has a quorum, so they got records, and the window was compacted and spilled. A loose tail now also gets none when a large reorder follows
over 32,768 new entries since the view was idle.

`view_benchmark rules --unconfirmed`, with six arrivals of 40,000 entries, in three simultaneous runs at a load average of 160:

| | CPU, s | Growth of RSS, MiB | Written, MB |
| --- | --- | --- | --- |
| With records | 1.78 to 2.01 | 41 to 71 | 7.3 |
| Without | 1.81 to 1.90 | 7 to 27 | 0 |

**Wrong guess:** that records make such merges faster. The tail is [executed once more](../merge/tablet-costs.md#the-first-late-write-after-a-crews-merge) afterwards.
The relay still kept its records, because its backlogs arrive in timestamp order and left a fifth of the tail in place. Records are therefore
dropped when half of the tail is executed again, instead of seven eighths.

### What remains

One full-size merge with this and [compression](view-flush.md#compression), at a load average of 140, so that its 63 s mean nothing:

| A truck device | Before, on an idle machine | Now | Goal | Largest parts |
| --- | --- | --- | --- | --- |
| Largest RSS, MiB | 218 | 183 | 96 | Probably the relay, with its codecs |
| RSS of others, MiB | 177, in a loaded run with 6 devices | 121, 124 | 96 | 31 of file pages, and 60 of private memory during the download. The peak follows the installation. |
| Disk writes, MB | 59 | 32 | 30 | 20 for the view store, and 11 by the core thread for chunks and history |
| CPU, s | 4.3 | 3.9 | 2 | View 1.6, core 0.8, flush 0.7, compute 0.4, network 0.4 |

All three goals are missed. No function has over 5% of a truck device's profile. The view executes the tail again after the installation, while the old view is still published.

## Idle memory

A heap profile of an idle device had 1 to 2 MB of live data, while its private pages were 18 to 22 MiB. The rest is the allocator's.
Private MiB after a LAN merge of 32 devices, one run each:

| | A device that stayed | Median truck device | The truck's relay | CPU in the view's benchmark |
| --- | --- | --- | --- | --- |
| Before | 17 | 17 | 39 | |
| Waiting job threads release their empty pages; the next rows have this too | 22 | 14 | 29 | |
| mimalloc retains no full pages | 19 | 14 | 26 | |
| **It purges after 10 ms instead of 1 s** | 10 | 12 | 26 | 0 to 2% more |
| It purges at once | 9 | 10 | 22 | 9 to 17% more |
