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

## Measurement

`experiments/view-store-lsm-tree` loads the standard view, writes the keys of 9.36 million operations with compaction, and
then measures the merge's 104,304 keys. CPU milliseconds, median and worst of three alternating runs, on a 32-core EPYC
guest with a load average near 100 from other jobs. `lsm-tree` has pinned filters and indexes and a 4 MiB cache.

| Store | Load | Read at once | Read in 30 steps | Write | Compaction per merge | Peak MB |
| --- | --- | --- | --- | --- | --- | --- |
| `lsm-tree` | 236, 236 | 164, 168 | 305, 314 | 23, 28 | 110, 110 | 31.2 |
| `lsm-tree` with LZ4 | 260, 278 | 170, 189 | 245, 389 | 22, 34 | 114, 123 | 17.3 |
| `DiskViewStore` | 57, 63 | 30, 31 | 140, 143 | 8, 8 | 20, 23 | 22.5 |

Read, write and compaction together take 297 ms with the library, which is more than the whole goal, and 58 ms without it.
That decided it: the view store is written here, as the one exception to using libraries for storage. It is small
because the view asks for little: one writer, sorted batches, and no durability beyond what a replay can restore. The
`ViewStore` trait keeps it replaceable. `docs/formats/view-store.md` has the format.

## What each part gains

One constant changed at a time; the run with the median time for 30 steps, of five. Differences under 20% are noise.

| Variant | Read at once | Read in 30 steps | Compaction per merge | Peak MB |
| --- | --- | --- | --- | --- |
| As built: 1 KiB blocks | 31 | 124 | 21 | 22.5 |
| 512-byte blocks | 31 | 164 | 22 | 23.7 |
| 4 KiB blocks | 30 | 159 | 22 | 21.6 |
| No Bloom filters on deltas | 41 | 188 | 22 | 22.5 |
| Only adjacent blocks read together | 31 | 147 | 21 | 22.5 |
| Deltas folded at a quarter of the base, not half | 28 | 130 | 33 | 21.4 |

The first version searched each block from its start for every key, which was 76% of a dense multi-get. Continuing from
the previous key took the multi-get on a store without deltas from 213 to 80 ns per key (least of 300 samples).

## Rejected

- **Memory mapping** would remove the system call from sparse reads. Mapped pages count as resident memory, against a goal
  of 20 MiB idle, and an I/O error would become a signal.
- **A block cache.** The operating system already caches the files, and the engine keeps hot rows. A sparse read costs about
  1.3 microseconds, so the size of the engine's batches matters more than anything in the store.
- **Compression.** Shared prefixes bring a stock row to about 13 bytes. LZ4 would save disk space that is not scarce, and
  add its time to every read.
- **Packing UUID keys into 16 bytes** would save about 2 MB per 100,000 open tasks, but lists would no longer be in name
  order.

## Limits

Table indexes stay in memory: about 50 bytes per KiB of rows, so 1 MB for the standard view and 50 MB for a view of 1 GB.
Merging deltas is one step, and can be as large as half of the base.
