# Snapshots

## Problem

The truck uploads 240,000 operations and has missed 9.36 million. At about 10 bytes each, replaying those takes over 6 minutes on its
2 Mbit/s link. A device's disk must also not grow with history. So bytes matter most, then the CPU of 1,200 devices.

## Encoding

The real view after 50.9 million entries: 1,409,626 rows, 63.1 MB. Each line changes one thing from the chosen one. Times are for
compression alone, on a heavily loaded machine.

| Variant | MB | Seconds |
| --- | --- | --- |
| Whole rows | 18.09 | 1.8 |
| Key prefixes removed, columns for lengths, keys and values | 13.65 | 1.0 |
| **And one column for each byte of a short value; 32,768 rows a chunk; zstd 9** | **13.46** | **1.0** |
| 1,024 rows a chunk | 14.88 | 1.1 |
| 8,192 | 14.15 | 1.0 |
| 131,072 | 13.43 | 1.1 |
| zstd 3 | 13.91 | 0.2 |
| zstd 19 | 12.79 | 28.5 |

The 900,000 stock rows take 1.2 MB. The 508,000 open tasks take 12.3 MB, 24 bytes each, and about 13 of those are the random part of a UUID. The
prototype's estimate for a million rows, 13 MB, was therefore far too high for the truck's view (3.6 MB). Packing hexadecimal digits was
not tried: the truck's upload (27.5 s) takes longer than its snapshot (14.6 s).

Content-defined chunks save little in this workload. Any 65,536 operations with Zipf keys and random task names are likely to touch every chunk
of that size, and smaller chunks cost 5 to 10% more bytes. They make transfers resumable, and help views with cold tables. A build skips
the compression of unchanged chunks, but still scans every row.

## When to build

Hubs must pick the same checkpoint without talking. One fixed interval is either too costly at 500,000 operations a second, or leaves
the truck megabytes to replay. So every multiple of 65,536 entries is a candidate, built if it stays the newest for 0.5 s, and the
multiples of a power-of-two interval of at least the row count are always built. The intervals nest, so hubs that disagree about the row count
still meet.

Devices do not download snapshots that they can compute, which would cost each camp's uplink the whole view again and again. They keep
an immutable reader and build when a camp peer asks, when two major intervals of history have accumulated, or after 5 to 10 minutes. Every node
compares its digest with each certified one that it has a reader for.

## Who decides to jump

The supplier, since only it knows both sizes. It withholds checkpoints while it recommends a snapshot, so no replay bytes are wasted. The
receiver declines while another peer replays. A relay offers a snapshot to its camp as soon as it starts to download it.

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
- **A supplier withheld checkpoints for good** from a peer that had passed the snapshot by another route.

The simulator and its scenarios found most of these, with an interval of 4 or 16 entries.

## Open

- Devices that are all empty at once each download their own copy: the genesis record does not list them, so they cannot serve each
  other. Adopting the membership as soon as the state chunks arrive should fix that.
- A device whose view stays more than one certified snapshot behind builds none, and so prunes nothing until it catches up.
- A device's own receipts are never pruned, and the log table grows by up to two logs per process start.
