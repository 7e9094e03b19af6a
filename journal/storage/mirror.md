# A second copy of unconfirmed writes

An offline device had one copy of each write. One bad sector lost it, stranded the rest of its log ([K5](../bugs/k5.md)), and could take
the records that name the node's own logs. Three fixes had each restored one kind of record, and each had left a case open.

| Option | Result |
| --- | --- |
| Write each own batch twice into the WAL | Not built. A lost or truncated segment takes both. |
| A file of its own | Not built. It needs a third fsync, or a second sync thread. |
| Append to it before the WAL's fsync | Not built. After a power loss it could have a write whose dependencies were never durable. |
| Replace the synced end by appended frames | Not built. Every sync would need disk space, and a truncation of both files would go unreported. |
| **Frames after the slots of the synced end, in that file** | Chosen. The second fsync, which recorded only a position, covers them. |

The mirror is derived from the graph and the records. One replacement therefore serves compaction, repair, a crash between the two
fsyncs and the data of earlier releases. A record carries the WAL position of its write, since either file can have the newer value.

## Cost

An offline device made 2,000 single writes with client keys over HTTP, on ext4. The versions alternated, four runs each, on a machine
with a load of 16 to 85. The old version is a release build and the others are debug builds, so the latencies only bound the cost.
Neither version stayed within 10 ms at p99 under that load, and no idle machine was measured.

| Version | Bytes to the block layer per write | p50, ms | p99, ms |
| --- | --- | --- | --- |
| No mirror, load 17 to 20 | 8.6 kB | 1.5, 1.7, 2.2, 3.1 | 3.9, 3.3, 7.6, 10.2 |
| Padded by one write of 64 KiB, same load | 31.1 kB | 2.2, 2.5, 3.0, 3.7 | 4.0, 5.5, 11.2, 12.3 |
| No mirror, load 46 to 82 | 8.6 kB | 7.8, 7.2, 7.6, 3.3 | 20, 20, 22, 16 |
| No padding, same load | 13.1 kB | 5.8, 11.6, 3.3, 8.1 | 59, 31, 12, 22 |
| **Padded sector by sector**, same load | 13.4 kB | 6.4, 9.0, 2.9, 4.5 | 20, 27, 8, 17 |
| No mirror, load 21 to 50 | 8.6 kB | 5.6, 9.5, 5.6, 6.3 | 17, 28, 17, 18 |
| **Padded sector by sector**, same load | 13.5 kB | 7.3, 8.3, 7.9, 5.9 | 22, 25, 21, 16 |

Padding keeps the file's length out of most fsyncs. The first version of it more than tripled the writes, probably because Linux
cached the zeros as one large folio. The mirror takes 380 bytes per single write: 3 MB for four days.

## A full disk

At first the WAL could accept a write that the mirror then refused, and the client got a receipt for one copy.

| Option | Result |
| --- | --- |
| Fail the sync | Not built. Storage would stop until a restart, and every write at the limit would be `possibly_saved`. |
| Have each sync leave a fixed amount of padding | Not built. One write can have 16 MiB. |
| **Reserve the frame's space before the WAL's append** | Chosen. The core thread takes the file's lock once per 64 KiB, and a replacement of the file keeps the reservation. |

A reservation does not cover a copy-on-write file system, or a retry after a crash between the two fsyncs. Group commit therefore also turns
each receipt of unconfirmed entries into a `possibly_saved` error while the mirror is incomplete. The tests are
`every_write_that_is_acknowledged_before_the_disk_fills_survives_the_loss_of_the_wal` and
`a_retry_is_not_acknowledged_while_a_full_disk_keeps_its_write_out_of_the_mirror`. The simulator no longer excuses a loss after a full disk.

## Limits

- Damage to the mirror is found only at a start, like most damage to the WAL.
- Other writers' entries are not mirrored, so an own write can still lose a dependency ([K18](../bugs/k18.md)).

## What was deleted

The copy of the log records, the search for unrecorded logs, and the flag that let new writes overtake detached ones. If both files are
damaged, one rule remains: the node shows the staged writes of every log of its key. That can include a clone's, for which it was once
rejected. Hiding an own write issues its stock again, while a clone's writes count in the end anyway.
