# Storage

## Problem

A write is acknowledged only when it and everything that it depends on are durable. The same disk may lose power at any
call, fill up, return damaged bytes, or hold a 9.6 million entry tail or 10 million checkpoints. A benchmark puts 1,215 nodes
on one 80 GB disk. The formats are in [docs/formats/storage.md](../../docs/formats/storage.md).

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Preallocate the WAL? | In a prototype, write + fdatasync of 128 B took 0.20 ms appending and 0.13 ms into a zero-filled file (p50). | Append. 0.07 ms is under 1% of the 10 ms budget, zero-filling doubles the bytes written, and stale frames would need their own rule. |
| One file or two? | Checkpoints in the WAL give one fsync per write, but every pack is written twice. | Two, synced history first. A write after a new checkpoint costs two fsyncs. Not measured against one file. |
| Order across the two files | The replica could wait for a sync between committing a checkpoint and deleting its accepted copy. | Each WAL frame records the history's length, and recovery discards an unsynced frame that is ahead of the history. No caller has to wait. |
| Torn write or damage? | "A valid frame after an invalid one means damage" is wrong under group commit: pages reach the disk in any order. | A watermark frame follows each sync. A defect before it is damage; after it, a torn write. It is not synced itself, so a bit flip in the last group together with a power loss reads as torn. |
| Entries after a damaged one | Dropping them loses saved writes whose predecessor a peer still has. | They stay in the WAL as detached runs, are reported, and join the graph when the gap is filled. |
| Where a long tail goes | Separate block files, or the WAL itself. | The WAL: one checksum, compaction and recovery path. Opening reads and checksums all of it, but decodes no block. |
| Rolling a WAL segment | Syncing the old segment first keeps recovery simple, but blocks the core thread once per MiB. | No sync. Each segment starts with the previous one's length, so a torn tail may begin in any segment after the watermark. |
| History index | An index file per segment, or none. | None. File names hold index and position ranges, each segment starts with its chain state, and four lazily built indexes are cached. |
| Unreadable spilled block, failed fsync | Repair in place, or stop. | Stop writes, and recover by opening again. Repair in place would shorten logs under a live writer. |

The first guess for spilling was to drop a batch's bytes from memory and read them back from its WAL frame. Live traffic is
one entry per batch, and a batch costs about 320 B on disk and twice that in memory, so the index alone would have been
gigabytes. Blocks merge up to 65,536 entries into one run per log.

## Measurements

`cargo run --profile fast -p kumo-store --example storage_benchmark`, on a shared 32-core virtual machine at a load average of
about 30, with a warm page cache. Entries are 48 B operations from 1,200 logs in turn, one per batch.

| Measure | Three runs |
| --- | --- |
| Append of one entry, p50 | 9.8, 8.6, 8.8 µs |
| Append and sync, p50 | 303, 293, 295 µs |
| Append and sync, p99 | 7.4, 0.89, 0.99 ms |
| Open with 10 million (empty) checkpoints: 1.1 GB, 2,000 segments | 17.5, 17.6, 16.1 ms; 3.6 MiB peak RSS |
| Open with a 9.6 million entry tail: 610 MB of WAL | 1.54, 1.99, 1.93 s; 138 MiB peak RSS |
| Peak RSS while receiving that tail (one run) | 75 MiB |

Spilling first ran whole on the core thread, and its longest step took 357 ms. Encoding is now a background job. That was
the smaller half: at a load average of 97, a block of about 44,000 entries took 80 ms to encode and 130 ms to install (p50), most
likely in freeing its batches. The core thread still pauses for the second part, once per block, and only while tens of
thousands of single entries stay unconfirmed.

## Bugs found

`tests/storage/crash.rs` runs a random workload, crashes it at a random call, loses or tears unsynced data, and repeats
twelve times per seed. CI runs 1,500 seeds. The last two bugs needed a changed workload and 40,000 seeds.

1. Recovery took the genesis record from an unsynced frame, then truncated that frame. Entries synced afterwards had no chain at
   the next start. The record is now written again.
2. Recovery sealed a torn, empty history segment under the name of an earlier one that held the only chain state after a snapshot
   jump, which lost the chain. My first guess was a lost rename in the live path. That hazard is real too and now has a
   directory sync, but it was not this bug: printing the directory listing found it in a minute.
3. A write that failed on a full disk was truncated without a sync. The retry had the same length and the same final bytes, so
   after a power loss its torn end completed the refused frame, checksum included. The truncation is now synced.
