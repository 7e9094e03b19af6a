# The view store

## Problem

The truck merge reads about 100,000 keys of a view of 1 million rows, and writes nearly as many. In the prototypes this
was half of a device's CPU time: 150 of 307 ms, against a goal of 250 ms in all. 1,215 views must also fit on one 80 GB
disk, and damaged data must give an error, because a wrong row makes a peer diverge silently.

## Libraries

Prototype measurements on 1 million rows, in CPU milliseconds, with 100 single-bit flips each:

| Store | Sorted reads | Commit | MB after the commit | Flips that gave a wrong or missing row |
| --- | --- | --- | --- | --- |
| fjall 3.1, by ingestion | 131 | 19 | 52 | 0 |
| redb 5.0 | 88 | 177 | 125 | 83 |
| LMDB | 55 | 97 | 129 | 97 |
| SQLite | 156 | 235 | 74 | 85 |

Only fjall was safe, so the plan was `lsm-tree`, the crate under it, without fjall's journal and threads. Its source showed
two limits that no setting removes. It has no multi-get, so each of 100,000 sorted keys pays for a filter probe, an index
search and a cache lookup. And each ingestion syncs a table, a version file and their directories before it returns.

## First attempt: a store written here

With one row per value, `lsm-tree` took 297 ms for reads, writes and compaction, more than the whole goal. So a two-level
LSM tree of 1,100 lines was written for the view, which took 58 ms, and was the default for an hour. It was withdrawn,
because durable storage should come from a maintained library, and because the comparison had left out the obvious third
option. It is kept in `experiments/view-store`.

What each of its parts gained, in CPU milliseconds; differences under 20% are noise:

| Variant | Read at once | Read in 30 steps | Compaction per merge | Peak MB |
| --- | --- | --- | --- | --- |
| 1 KiB blocks | 31 | 124 | 21 | 22.5 |
| 512-byte blocks | 31 | 164 | 22 | 23.7 |
| 4 KiB blocks | 30 | 159 | 22 | 21.6 |
| No Bloom filters on deltas | 41 | 188 | 22 | 22.5 |
| Only adjacent blocks read together | 31 | 147 | 21 | 22.5 |
| Deltas folded at a quarter of the base, not half | 28 | 130 | 33 | 21.4 |

Searching each block from its start for every key was 76% of a dense multi-get. Continuing from the previous key took it
from 213 to 80 ns per key. The page search still does this.

## Choice: pages of rows in `lsm-tree`

The library's cost is per lookup, not per byte, so each value holds a page of consecutive rows, and a commit rewrites the
pages that it touches. Files, checksums, atomic commits, compaction and recovery stay with the library.

`cargo run --release` in `experiments/view-store` loads the standard view, writes the keys of 9.36 million operations with
compaction, and then measures the merge's 104,304 keys. CPU milliseconds, median and worst of three alternating runs, on a
32-core EPYC guest with a load average near 200 from other jobs. Pages are compressed with LZ4; the sample values repeat,
so real views are larger.

| Store | Read at once | Read in 30 steps | Write | Compaction per merge | Peak MB |
| --- | --- | --- | --- | --- | --- |
| `lsm-tree`, one row per value | 196, 204 | 343, 366 | 26, 30 | 114, 121 | 31.2 |
| The store written here | 41, 43 | 181, 183 | 8, 9 | 23, 24 | 22.5 |
| `lsm-tree`, 1 KiB pages | 80, 81 | 368, 399 | 109, 118 | 46, 47 | 9.4 |
| `lsm-tree`, 2 KiB pages | 47, 53 | 315, 362 | 91, 101 | 32, 34 | 7.1 |
| **`lsm-tree`, 4 KiB pages** | 25, 35 | 216, 303 | 59, 82 | 20, 23 | 6.0 |

Reads cost about what the custom store's do. A commit costs about 50 ms more, and happens once per 16 MiB of changed rows
or when the node is idle.

Reading the library's source showed three things that its documentation does not say:

- It writes a checksum of its list of tables and never reads it, so a flipped sequence number could silently bring back an
  old page. The store checks it before opening the tree.
- A snapshot by sequence number keeps every table that is written while it lives. A device holds one for minutes, so the
  store holds the tables of one version instead. That uses items outside the documented API, hence the exact version pin.
- An abandoned ingestion leaves its files until the next start, so a full disk would stay full. The store deletes them.

Pages are now 8 KiB and not compressed; [the truck merge](../merge/truck-merge.md) has the measurements.

## Filters and a skip index

After four days the standard view has 162,000 open tasks and handoffs, which are 10 of its 19 MB. A merge creates tens of thousands
more, with random names, and each batch read every one of their pages to find that the names were unused. The component benchmark had
hidden that: its view had only the initial stock. With the open rows appended to its setup, reading rows was a quarter of the view thread.

Each change was timed against its predecessor with `view_benchmark merge`, 16 processes of each at the same time on 8 cores, twice. Cells
are median CPU milliseconds, and only the two figures in one cell compare. "Large" batches have 100,000 entries, as on a LAN; "small" ones
have about 5,000, as on a field link.

| Change | Apply, large | Apply, small | Flush | Cost |
| --- | --- | --- | --- | --- |
| **A Bloom filter for each page of at most 256 rows**, kept in memory | 337 to 319 | 689 to 583 | 62 to 77 | 1.5 bytes of memory per such row |
| **A skip index at the end of each page** | No gain | 576 to 499 | 88 to 103 | 9% more disk |
| Keeping up to 12 MiB of pages while the view is busy | No gain | 499 to 444 | | 15 MiB more peak memory |

The page cache is `experiments/view-store/page-cache.patch`. It lost because it would take a device past 64 MiB, and because
a first read into fresh memory costs about as much as reading the page twice. Apply it for devices with memory to spare on slow links.

The filter and the index move work from the merge into the flush, which follows 4 s later and which the merge's CPU figure does not count.
On a LAN their sum is therefore no gain in energy, only in latency. On a field link it is both.

## Rejected

- **Memory mapping.** Mapped pages count as resident memory, against a goal of 20 MiB idle, and an I/O error would become
  a signal.
- **Pages in redb**, not measured: a long reader keeps every page that is freed meanwhile, and a damaged branch page panics.
- **Packing UUID keys into 16 bytes** would save about 2 MB per 100,000 open tasks, but lists would no longer be in name
  order.

## Limits

Page boundaries and table indexes stay in memory: about 100 bytes per page, and up to 400 more for its filter. A commit writes 8 KiB for each page that it
touches, so scattered changes to a view of many gigabytes are written with a high amplification.

## Replaced pages that were never merged

After 50,000 and then 20,000 values of 320 bytes, the store kept tables of 17 and 24 MiB for good, although the second replaced the
first: the leveled strategy never merged them. No file had leaked, which was the first guess. The store now compacts fully once a
quarter of its items are dead, which leaves 25 MiB instead of 43. The cost under sustained load is not measured.
