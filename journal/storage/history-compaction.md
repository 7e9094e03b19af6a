# Compacting a hub's history

At 28 writes a second, a checkpoint has about 5 entries. With 15 hubs, history then took 411 bytes per operation, or 360 GB a year. Nearly all
of that is signatures, ids and hashes: about 115 bytes for the certificate, 115 for the writer's signed head and 50 for the log update.

| Option | Result |
| --- | --- |
| Fewer, larger checkpoints | Not built. It delays confirmation, and each entry still has its own log update, since a device writes once in 43 s. |
| Compress sealed files | Not built. Signatures and hashes are incompressible. |
| Keep one certificate per segment, and nothing else changed | Not built. About 280 bytes would remain. |
| Have the hubs certify one merged checkpoint | Not built. Entries name checkpoint counts, so the indexes must stay, and every reader would need a second kind of history. |
| **Store the entries of many checkpoints in one pack, and compute the hashes at a read** | Chosen. It is local to a hub, and peers and bundles get the original checkpoints. |

`history_size` generated 200,000 operations of the standard workload with issued keys. Times are CPU time of one run, on a loaded machine.

| | Bytes per operation | Verified scan, per operation | Random read |
| --- | --- | --- | --- |
| As appended | 391 | 5.0 µs | 2.7 ms |
| Compacted | 19.3 | 10.8 µs | 4.0 ms |

Client-chosen keys give 25.2 bytes, the rich workload 28.1, and one entry per checkpoint 24.2 instead of 999.
Compaction takes 14 µs per operation, or 34 s a day. The newest 20,000 to 60,000 entries stay as they were appended.

## What had to change

- The first version hashed every log when it opened a block. A random read then took 7 times as long as before. It now hashes only the logs of
  the checkpoints that it rebuilds, and takes 1.5 times as long.
- Each segment started with the chain state, which alone would exceed the entries. Most compacted segments have none. The reader keeps the
  last state that it computed there, or else a replay would start from the stored one in each round.
- That state was first a separate, empty segment. It is now a frame of the compacted file, so that a compaction is one rename.
- A reply to a hub that refetches history rebuilds up to 4,096 checkpoints. It is now read in a job, off the core thread.

## Costs

One bad sector takes a block of up to 65,536 entries instead of a few checkpoints, until another hub or a backup supplies it. An export still
rebuilds checkpoints on the core thread, 1 MiB at a time.

## Backups and wiped hubs

An incremental backup is a directory of ordinary bundles. Each repeats the last checkpoint of the previous one, whose hash is in that file's
name, so an export reads no old file and still notices another chain. An import sends the files as one bundle. Importing them one by one
would let an only hub answer reads, and accept `trust-disk`, after the first.

A hub replayed up to twice a snapshot's bytes plus 16 MiB, since it needs the history anyway. An empty one answers no read meanwhile, so it now
gets a snapshot whenever a new device would, and fetches the history afterwards.
With 12.4 million entries in large checkpoints, it read after 1.9 s and voted after 11.3 s (`kumo bench bootstrap`, one run on a loaded
machine). The earlier limit was not run for comparison. With today's small snapshots, it would also have selected one at that size.

## Data of earlier releases

Each release wrote 8,193 checkpoints on one hub. This version compacted the first 4,096, was killed, and exported a backup. After a
wipe and an import, 6,000 sampled history items were unchanged. That was one manual run per release, and is no automated test.
