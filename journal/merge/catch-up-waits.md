# The waits around the truck's download

## Problem

On rich data the truck finished 12 s later than its rows need. Runs have 3 hubs, 16 devices in 8 camps and the truck's 30, on one idle 8-core guest, with
`--links field --uplink loss_percent=1 --packets`. The 16 write the missed work of 1,170. All runs verified.

| Seconds, before | |
| --- | --- |
| 0 to 4.6 | Dial, offer, base build, request, and the transport's startup |
| To 38.2 | 7.9 MB of rows at the link's rate |
| To 39.4 | The link is idle while the relay commits, fast-forwards and reports that |
| To 41.7 | 570 KB of checkpoints, mostly entries between the snapshot and the heal |
| To 44.7 | 30 views share 8 cores |

## Changes

| Change | Gain alone |
| --- | --- |
| Checkpoints follow the last piece at once, and wait at the receiver | The idle 1.2 s are gone |
| A tail without staged entries, anchors or waivers stays held at a fast-forward | From stored to fast-forwarded: 1.2 s to 2 ms |
| The base is built from the moment an uplink opens | Not isolated. The build takes 0.4 to 1 s. |
| The last coded batches halve | About 0.1 s after the upload, in small runs |
| A new relay builds its base before it resumes | Not measured |
| With a base, a snapshot counts as an eighth of its size against replay | 300,000 missed operations: 16.5 to 6.5 s, 3.1 to 0.7 MB, one run each |
| Coded replay, adopted later as [merged checkpoints](early-checkpoints.md) | 60,000 missed operations: 5.9 and 5.8 to 5.1 and 5.0 s, 0.68 to 0.39 MB |
| Removed: ordering no tail that newer checkpoints would defer again | None. The time after the last byte stayed at 3 to 4 s. |

Whole merges, in seconds. The later builds also have other work on the transport and the view.

| Build | Rich, seed 1 | Rich, seed 5 | Standard |
| --- | --- | --- | --- |
| Before | 44.7, 44.7, 46.0, 46.1 | 47.6, 45.9 | 28.3, 28.3 |
| The adopted changes, before that work | 45.2 | | |
| The adopted changes | 43.3 | | 27.6 |
| With coded replay | 44.0, 42.3 | | |
| With the removed change too, alternating with "before" | 43.5, 41.8 | 42.3, 41.7 | |

**Wrong guesses:** that the fast-forward waited for the disk, when it held 240,000 entries again; and that any slow new upstream link is an uplink. A LAN
looks slow while 30 devices share 8 cores, so devices built bases that they never used.

## The first confirmation

It comes at about 2.9 s. The dial takes a TCP round trip and a QUIC one, so the first batch reaches the hub at 1.6 to 1.9 s. One signed run of each log of a sync group
follows. The link is full from the first batch on, so only the dial delays the merge.

## The byte floors

Bits were summed by field inside the coder. A rich task's name takes 70.8 bits against an entropy of about 70.1. Its title takes 44.2 against about 41, before learning the
vocabulary. A better model has little to gain, so none was tried.

| Rich rows | 4 days | 21 days |
| --- | --- | --- |
| New tasks and handoffs | 383,961 | 974,822 |
| Deleted ones | Almost none | 601,023 |
| Their names, MB | 3.43 | 8.54 |
| Titles, MB | 1.59 | 3.81 |
| Stock and JSON records, MB | 1.79 | 1.77 |
| All, MB | 7.75 | 16.85 |

**The goal of 1.2 times cannot be met on this generator.** It completes random open tasks, so in an old database 2.5 times as many new ones survive. Their names and titles
alone exceed the 9.3 MB that the goal allows. Saying which old tasks and handoffs are kept, changed or deleted takes 0.27 MB. Standard data takes 3.45 and 4.81 MB, or 1.39 times.

## Left

- The views still execute the tail once before its checkpoints, and once with them.
- Two groups of a truck often open an uplink at the same moment. Such runs uploaded up to 0.2 bytes more per operation.
