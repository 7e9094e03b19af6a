# Snapshots

## Problem

The truck uploads 240,000 operations and has missed 9.36 million. At about 10 bytes each, replaying those takes over 6 minutes on its
2 Mbit/s link. A device's disk must also not grow with history. So bytes matter most, then the CPU of 1,200 devices.

## Encoding

The real view after 50.9 million entries: 1,409,626 rows, 63.1 MB. Each line changes one thing from the third, which was the first format. Times are for
compression alone, on a heavily loaded machine.

| Variant | MB | Seconds |
| --- | --- | --- |
| Whole rows | 18.09 | 1.8 |
| Key prefixes removed, columns for lengths, keys and values | 13.65 | 1.0 |
| And one column for each byte of a short value; 32,768 rows a chunk; zstd 9 | 13.46 | 1.0 |
| 1,024 rows a chunk | 14.88 | 1.1 |
| 8,192 | 14.15 | 1.0 |
| 131,072 | 13.43 | 1.1 |
| zstd 3 | 13.91 | 0.2 |
| zstd 19 | 12.79 | 28.5 |

The 900,000 stock rows take 1.2 MB. The 508,000 open tasks take 12.3 MB, 24 bytes each, and about 13 of those are the random part of a UUID. The
prototype's estimate for a million rows, 13 MB, was therefore far too high for the truck's view (3.6 MB with few writers, 5.5 MB with 1,200).

A second pass measured each column by itself, on the 94,423 tasks after 10.3 million entries, with owners drawn from 1,200 names. Bytes and
nanoseconds per row, in chunks of 16,384 rows, on a loaded machine:

| Column | zstd 9 | zstd 3 | zstd 1 | bzip2 |
| --- | --- | --- | --- | --- |
| Key suffixes | 17.3; 1,124 | 17.4; 360 | 16.9; 64 | 16.6; 3,481 |
| The same, one column per byte offset in the key | 13.5; 327 | 13.5; 78 | **13.5; 63** | 13.7; 3,270 |
| Values | 8.2; 1,157 | 8.7; 248 | 9.3; 176 | 5.3; 3,698 |
| Short values of stock rows | 1.34; 19 | 1.34; 8 | **1.31; 3** | 1.33; 179 |

Wrong guess: that a higher level is smaller. On random digits a longer search finds only chance matches, which cost more than literals. By
offset, a UUID costs its entropy (13.4 bytes), and the stock quantities are within 10% of theirs. The split is tried per chunk and kept only if
smaller, since names made of words would lose by it, and it is not part of the hash. Long values use level 4. bzip2 would save another 13% of a task
row, but adds about 2 s to a build at 50 million entries. In all, a new device receives 12.5 MB instead of 14.1 at 50.9 million entries.

## The cost of a build

A build scanned every row, and took 28% of all CPU time in the throughput benchmark: 2.5 µs per operation on each hub.

| Change | Gain |
| --- | --- |
| The view records which chunks of the last build each batch touches, by two binary searches per chunk, and a build reuses the others | 70,000 writes to 500 keys beside 900,000 other rows: 11 to 20 ms instead of 286. None in the standard workload |
| Lower compression levels | About 2 µs per task row (table above) |
| A scan visits runs of one layer, instead of comparing every layer's key for every row | Not timed alone; that comparison was 35% of a build under sustained load |
| One mandatory build per four entries per row, instead of per one; a candidate must settle for 1 s instead of 0.5 | A quarter of the builds under sustained load |
| One job per chunk, at normal priority if a peer waits | The peer downloads while the rest is built. Not timed alone |

A full build of 900,000 rows now takes 0.18 to 0.3 s on a hub of a loaded machine, of which chunking and compression take 0.06 to 0.12 CPU seconds.

Any 65,536 operations with Zipf keys and random task names touch every chunk, so there a build still reads every row, and only the spacing
bounds its cost per entry. Smaller chunks would not help: the least popular site gets about 65 of those operations. A base snapshot with
delta layers would follow the changed rows exactly. It was not built: hubs would have to agree on the base, every node would keep the changed
keys of up to a million entries, and the truck would download both layers, an estimated 10 to 20% more.

Reused chunks carry their share of the view's additive hash, and the sum is checked. A change that the view failed to record therefore
costs a full scan, not a wrong snapshot.

## When to build

Hubs must pick the same checkpoint without talking. One fixed interval is either too costly at 500,000 operations a second, or leaves
the truck megabytes to replay. So every multiple of 65,536 entries is a candidate, built if it stays the newest for 1 s, and the
multiples of a power-of-two interval of at least four times the row count are always built. The intervals nest, so hubs that disagree about the row count
still meet.

Devices do not download snapshots that they can compute, which would cost each camp's uplink the whole view again and again. They keep
an immutable reader and build when a camp peer asks, when about two entries per row have accumulated, or after 5 to 10 minutes. Every node
compares its digest with each certified one that it has a reader for.

## Who decides to jump

The supplier, since only it knows both sizes. It withholds checkpoints while it recommends a snapshot, so no replay bytes are wasted. The
receiver declines while another peer replays. A relay offers a snapshot to its camp as soon as it starts to download it.

## Thirty empty devices

The genesis record does not list them, so they could not serve each other, and 30 downloaded 70 MB.

| Option | Result |
| --- | --- |
| Adopt the membership in the snapshot's state chunk | Rejected: new devices are usually enrolled after the newest snapshot |
| The hub serves one lagging device per site at a time | Rejected: a hub that is not in the genesis record never learns the site, and the camp's LAN would idle until the first has finished |
| A confirmer sends the current members, with the epoch proofs that show it to be one | 1.7 MB on `field` for a join of 1.6 MB. Still 13 MB on `lan` |
| And a wait of 0.5 s before a download from it | No gain by itself: 26 downloads on an idle machine |
| And no pauses in dialing the site | 1.6 to 1.8 MB on `lan` |
| And the members that are linked to that hub first, the rest after 3 s | With 300 members, each camp's uplink carries 0.31 MB instead of 0.54 |

The wrong guess was that the member list alone would merge the site. The topology waits 1 s before a relay with a hub dials its site, and 1 s
after each peer that does not know it; a slow uplink hid both. A device that only an update enrols also ranks last as a relay, or it would
take the uplink from a resident whose writes it cannot forward yet.

## The truck's memory and CPU

A truck device peaked at 131 to 141 MiB, also in runs with no snapshot, so the installation (0.1 to 0.2 CPU seconds per 900,000 rows, with a flat profile)
was the wrong suspect. A heap profile showed the overlay: the device executed the other 29 devices' backlog on a view that the jump then discarded.
On `field`, with 31 devices, one run each:

| Change | Peak RSS, MiB | CPU seconds |
| --- | --- | --- |
| None | 136 at most | 2.1 |
| No large tail while a snapshot is on its way, or for 1.5 s after it | 136 at most | 1.8 |
| And none for 5 s with no hub, since the truck's LAN is up 2 s before its uplink answers | 104 to 124 | 1.7 |
| And 5 s instead of 1.5, since the first checkpoint after the jump took 3 s behind the upload | 60 to 73; the relay 125 | 0.7 (four devices; later build) |

The cost was that the view which the snapshot gives was published up to 20 s later. The relay then still encoded each chunk once per peer; they now share it.

### Second pass

The truck still peaked at 149 MiB, and at 137 with nothing missed. heaptrack, with the system allocator, found 63 to 67 MiB of live heap at the peak.
The binary's pages are another 16.

| Holder, on a device of a group of 12, or the relay | MiB of capacity |
| --- | --- |
| The window: records, payloads, slots and layers of the group's backlog, kept for a reorder | 25 to 30 |
| The confirmed view's cache, layers and decoded batch, as on any device | 20 to 25 |
| The unconfirmed batches | 5 to 20; the budget of 32 when each entry is a batch |

| Change | Why |
| --- | --- |
| A backlog's window is freed when checkpoints displace it, and executed again only after 1 s of quiet. One byte per entry keeps the list of changed outcomes complete | The rest of it is about to be confirmed in another order. A tail that grew with a quorum keeps its window, or a bulk writer would wait |
| The confirmed cache is dropped before a backlog is executed again | The two then do not peak together |
| More than 4,096 batches, and 256 per log, become a block below the budget | A batch of one entry takes about 750 bytes. A lower budget would make blocks of one entry per run at 1,200 writers |
| Withholding works across a jump, and lasts 5 s for a large batch | It replaces the 20 s rule. A jump still starts a new generation, but records that it withdrew nothing |
| Only confirmers send partial packs | The relay decoded and encoded each pack once per device, and each device encoded it again |

The first four were built and measured together, so their separate gains are unknown, except that only the third affects memory before the merge.
34 processes on 4 loaded cores, `--profile fast`, one run each. Cells are the median device and the worst, which is the relay or close to it:

| | Before | First four | And the fifth (with others' changes) |
| --- | --- | --- | --- |
| `lan`, nothing missed, batches of 8: peak MiB | 75; 127 | 66; 91 | 61; 84 |
| CPU seconds | 0.50; 2.06 | 0.44; 2.09 | 0.44; 0.94 |
| `field`, 600,000 missed, single writes: MiB before the merge | 70; 79 | 50; 59 | 50; 58 |
| Peak MiB | 107; 142 | 88; 100 | 90; 98 |
| CPU seconds | 1.7; 4.8 | 1.8; 3.0 | 1.9; 3.2 |

On `field` the view thread now takes 1.16 s instead of 0.87, because it publishes during the upload. **The goal of 64 MiB is still missed there.** The truck's
LAN is up 2 s before its uplink answers, so by reading the code every device fetches and verifies all 240,000 entries, about 26 MB, which it would
otherwise get as packs. Delaying that fetch by 3 s was not built: it would delay every large write on a side with no hub.

## 300 joins and the confirmation latency

The p99 rose from 0.06 to 0.64 s on `lan`, and from 0.97 to 3.1 s on `field`. With the joiners on other cores it was still 3.2 s, so CPU time was not the cause there.

| Attempt, with 2 camps of 30 on `field`, one run each | p99, s | Joiners' uplink bytes |
| --- | --- | --- |
| None | 3.1 | 204 KB |
| An empty device dials nobody while a peer of its site claims a route | 3.4; 1.3 in another run | 181 KB |
| And it dials its site in its own order and without long pauses; the relay dials the others when one arrives; a hub waits 1 s if it has met another empty device; it ranks last as a relay until it has caught up | 1.05, against 0.91 before the join | 8 KB |

The first attempt worked in one camp and not in the other. Empty devices dialed their site by ascending address text, with 1 s after each
peer that did not know them, and that camp's resident, `127.87.1.4`, sorted after `127.87.1.10`. The last four changes were not measured separately.

300 joiners on 24 cores, and the hubs and residents on 8 others of an idle machine with one disk; 1 million entries; alternately, three runs each:

| | Before | After |
| --- | --- | --- |
| `field`: p99 in s, against 0.9 before the join | 1.59, 4.13, 3.16 | 1.31, 1.47, 1.37 |
| Joiners' uplink bytes, KB | 582, 961, 875 | 45, 56, 33 |
| The resident's local write, p99 | 0.27, 0.30, 0.32 | 0.40, 0.53, 0.48 |
| `lan`: p99, against 0.05 to 0.10 | 0.27, 0.23, 0.70 | 0.47, 0.62, 0.74 |
| The resident's local write, p99 | 0.13, 0.15, 0.23 | 0.20, 0.43, 0.64 |
| 30 empty devices with no resident, `field`, s | 11.3 | 12.2 |

`lan` got worse. On both, most of what remains there is the resident's own fsync, behind 300 joiners on the same disk.

That is not the only cause. With the joiners' data on tmpfs, but 50 joiners per core on a loaded machine, the local write's p99 was 0.06 to 0.18 s and the confirmation's still
0.9 to 1.1 s on `lan`. Joiners that start so slowly miss the 150 ms and link to hubs (7 to 13 MB). An untested suspect is one that then catches up and takes the uplink from the resident by its smaller key.

## What failed

- **The truck jumped twice.** Its own upload produced a newer snapshot during the download, and the hub offered that too: 8.3 MB and
  55.9 s on `field` links. A supplier now keeps offering the snapshot that the peer is downloading, and then needs a much larger gap: 4.2 MB and 43.8 s
  (one run each, 36 processes).
- **A pause of four times the last build's wall time** let the newest snapshot fall 680,000 entries behind on a loaded machine. It now depends on the row count.
- **Committing a node's own snapshot before its history was synced** made a hub jump over its own checkpoints after a power loss.
- **Outcomes are not in a snapshot**, and fetching them broke three ways: the search for missing ones read the view from before the
  installation; it never started if the manifest was damaged; and a sole confirmer had nobody to ask. The search now follows the view store's
  generation and keeps no state on disk, and a confirmer replays its history as a last resort.
- **A demoted confirmer pruned the only copy of the history** before its successor had fetched it.
- **A device kept a damaged checkpoint for good**, because its relay had pruned it. It now treats it as pruned.
- **A device whose view stayed behind the newest snapshot never pruned**, because each newer one replaced its target before it arrived there.
  It now keeps the older target until it has the view for a newer one.
- **A supplier withheld checkpoints for good** from a peer that had passed the snapshot by another route.

The simulator and its scenarios found most of these, with an interval of 4 or 16 entries. Writing the tests on real processes found three more:

- **Each jump left a copy of the view on disk** until the next flush, since only compaction removes replaced rows: 18.9 MB for a view of 4.8 after four jumps.
- **A repaired view kept its wrong receipts.** An installation keeps outcomes, which are not in a snapshot. One that repairs a divergence now drops them.
- **A supplier never noticed a chunk that was bad when written**, since its checksum is valid. It now verifies the hash when it reads a chunk for the
  second time, which costs a single join nothing. The guess was that a receiver would ask that relay forever; in the test it closed the link and found the hub.

Measuring found a fourth. A device that had written 12.7 million operations in bulk had 509 MB on disk, where 100 were expected. **389 MB were tables of the overlay's
store**, which was cleared but compacted only while something was spilled. The tests missed it because their devices write little.

## Open

- In the 1,215-process merge on `lan` the last truck device finished 10 to 25 s after the fleet, against 1 s before this pass. By reading, its view flushed and compacted right after
  the installation, behind the fleet's syncs.
- An empty device still links to a hub if no node of its site answers within 150 ms, or 1 s among other empty ones.
- A device that jumps reuses the chunks of its stored snapshot, but does not build those of its newer view.
- A device's own receipts are never pruned, and the log table grows by up to two logs per process start.
