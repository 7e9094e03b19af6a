# The truck's download under rules 5

## Problem

At full size, on a machine with a load average of 50 to 130, the merge took 47.7 s on rich data (goal 38), 161 s on `bgan` (goal 120) and
19.0 s on `starlink` (goal 4). The `bgan` run was stopped before its verification.

| Seconds | Rich, `field` | Standard, `bgan` | Standard, `starlink` |
| --- | --- | --- | --- |
| Until the first row | 3.3 | 6 | 0.9 |
| Rows: 9.52, 4.08 and 4.07 MB | 41.1 | 138 | 11.1 |
| Installation and later checkpoints | 3.3 | 17 | 7.0 |

## The rows are at their entropy

The floors are computed by hand from the generators' distributions. The codec ran on the snapshots of such merges.

| MB | Standard | Floor | Rich | Floor |
| --- | --- | --- | --- | --- |
| Names of open tasks and handoffs | 1.35 | 1.35 | 3.45 | 3.39 |
| Their stamps | | | 0.42 | 0.38 |
| Their titles, sites, goods and owners | 0.34 | 0.32 | 2.17 | 1.97 |
| JSON records | | | 1.38 | 1.20 |
| Receipt rows: a 40-bit key and a digest | 1.11 | 1.08 | 1.10 | 1.08 |
| Stock | 1.24 | 1.06 | 1.15 | 0.95 |
| Total | 4.05 | 3.81 | 9.67 | 8.97 |

A `field` link delivers 232 kB of rows per second, and `bgan` 29.3. The floors are therefore 38.7 s and 130 s before any handshake, so **no codec
meets either goal.** The goals came from rules 2, which had no receipt rows and no counters in stock rows.

| Change, by itself | Standard, MB | Rich, MB | Kept |
| --- | --- | --- | --- |
| A short binary key as a difference | -0.021, and 0.7 of 4.3 s of CPU at each end | The same | Yes |
| Recurring integers by id | -0.200 | -0.171 | Yes |
| A context table of four times the size | 0 | -0.028 | No |
| Key parts as contexts of the layout | -0.015 | -0.001 | No |
| No contexts of word pairs | | -0.008 | No |
| Receipt keys of 32 bits (computed) | -0.28 | -0.28 | No: with a million rows, one new shipment in 4,000 would seem received |

A counted row has gained a 24-bit hash of the counting member. We added that to the snapshots, for 1,200 members, and it cost 0.245 and 0.218 MB.
Ids recover 0.14 and 0.15 of that. The rest of their gain is from count times, which recur only because the benchmark writes in batches.

## A link that is faster than the codec

A stream with a base never fell back to plain chunks, because unchanged rows leave even a slow link idle.

| Rule for sending the next chunk plain while the queue is empty | Result |
| --- | --- |
| Always | Rejected on paper. The transport's buffers take the first seconds of a slow link, which would cost 1.5 to 2.5 times the bytes. |
| Once the acknowledged bytes show 300 kB/s | Built, and wrong. A busy hub encoded 190 kB/s, so the rule never applied when it mattered most. |
| After the first acknowledgment, if the measured rate is 300 kB/s, or is unknown and the round trip is under 100 ms | Chosen |

At load averages of 170 to 184, the snapshot took 21.6 s on `starlink` with the second rule, and 3.3 s with the third, which coded 0.85 MB.
The two runs had 30 and 6 truck devices, and were stopped before their verification.

Plain chunks now come from the front of the stream, since a device can stage rows only in key order.

Encoding once for all trucks needs equal bases and resume points, which trucks rarely have. A hub instead runs eight streams, three at a time.

## The base

The relay built its base for 0.55 to 2.2 s before it sent its request. That happens only after an absence of under ten minutes, as the benchmark's is.
Building it after 30 to 60 s offline was tried, and is part of the results below. It was removed as the probable cause of a failed pruning test:
on a busy machine, such builds change when a device prunes.

## A second snapshot

Each of five trucks replayed the backlogs of the other four after its snapshot, 10 to 14 MB of packs. The rows that 260,000 operations change
take 0.40 MB. The hub therefore recommends its newest snapshot again if the replay, without the truck's own entries, is large. The device then
needs the outcomes of its own entries, 2 bytes each, which are now compressed.

In a verified run of five trucks at full size, the second snapshot took 0.90 to 1.02 MB and a third 0.72 MB. The load average was 150 to 200, so its
116 s say nothing. Three trucks replayed their last 400,000 entries instead, and the largest download was 10.4 MB. The estimate had subtracted all their own entries
from that last part, and the threshold was a quarter of the snapshot. It now uses their share since the first snapshot, and an eighth.

## Flash writes

A device stored every snapshot, 37 a day, and each rewrote all chunks: 0.23 GB a day on standard data, and 0.89 GB on rich data. Smaller chunks
do not help, since 65,536 entries change about one row in 25. Storing differences would add a second format. A connected device now stores one snapshot
per 524,288 entries at these sizes, an eighth of those writes (computed). Its base is then up to five hours older.

## Results

One verified run of each, at load averages of 70 to 140. No run had an idle machine.

| | Merge, s | Rows, MB | All bytes down, MB | The relay's CPU, s |
| --- | --- | --- | --- | --- |
| Rich, before | 47.7 | 9.52 | 10.64 | 30.9 |
| Rich, after | 72.9 | 9.49 | 11.15 | 27.4 |
| `bgan`, after | 167.1 | 4.10 | 5.06 | 15.7 |

Neither is faster. The codec's gain only pays for the new hash in counted rows. In the later rich run, the stream took 52 s instead of 38 for the same bytes,
probably because its threads lacked CPU time. Packet headers and repeated packets are about 5% of the bytes. That leaves 0.6 to 1.1 MB, which we did not divide among
later checkpoints, reconciles and parity packets.

On `starlink`, a verified merge took 8.8 s instead of 19.0, at a load average of 20 to 60, and the relay used 7.5 s of CPU instead of 12.4. The bytes had
arrived after 1.8 s instead of 11.6. The first device stored the snapshot 3 s later; we did not find out whether it waited for its decoder or its disk.

The rest of the download is in [a later entry](early-checkpoints.md).

[The last bytes](download-limit.md) has the later gains, and the remaining limit.
