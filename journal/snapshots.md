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

The cost is that the view which the snapshot gives is published up to 20 s later. Publishing it without the others' entries would need a tail
that is restricted across a jump, which withdraws every held entry. The relay then still encoded each chunk once per peer; they now share it.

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

The simulator and its scenarios found most of these, with an interval of 4 or 16 entries.

## Open

- 300 joins at once raise the confirmation p99 on `field` to 3.1 s on 32 idle cores, and to 17 s on 6 loaded ones, where `lan` has 5 s. So CPU is
  not the only cause. One untested suspect is a device that takes over as relay once its chain has jumped, while its view is still being installed.
  Four joins at 51 million entries also gave 2.5 to 3.2 s on the loaded cores, and 0.9 s on idle ones.
- The idle figures in `docs/performance/bootstrap.md` are from `c625f20`, just before the last dialing change, and the loaded ones from `6247aba`.
- Every joining device opens a link to a hub before it finds its camp's relay, which costs a slow uplink about 10 KB each.
- A device that jumps reuses the chunks of its stored snapshot, but does not build those of its newer view.
- A device's own receipts are never pruned, and the log table grows by up to two logs per process start.
