# The coded upload

In 0.1.0 the truck's upload filled its 512 kbit/s link for 45 s, so only fewer bytes could shorten the merge.

Figures are single runs of `kumo bench merge --confirmers 3 --devices 46 --links field --missed-operations 0`, on 32 cores at a load
average of 70 to 150. Bytes are reliable, and times only where the link is the bottleneck.

| Standard data, over TCP | Bytes per operation | First confirmation, s | Merge, s |
| --- | --- | --- | --- |
| Packs, milliseconds | 12.08 | 3.4 | 49.0 |
| Packs, whole seconds | 11.54 | | 46.3 |
| Coded stream, whole seconds | 6.15 | 4.0 | 26.8 |

Whole seconds alone gain 0.54 bytes, because packs store multiples of 1,000 as they are. The coded stream was not run with milliseconds.
Its 1.48 MB take 23.1 s of the 26.8. The last byte reached the last device's view 1.4 s after a hub had it.
A later build, with QUIC and 24 KiB runs, sent 6.36 bytes per operation and confirmed all after 28.3 s; its starved views ended at 37.8 s.

## Cutting batches

The codec predicts heads and timestamps only within a causally closed batch. Stored runs have hundreds of entries under one signature,
and the runs of a sync group's logs end at different times.

| Option | Why, or why not |
| --- | --- |
| Whole runs only | Every batch has ragged edges. Kept for the first batches after a lost link, where unsigned entries would be lost. |
| Extend a batch until the signatures line up | That may be a whole block of 65,536 entries: 6 s of the link. |
| **Cut within runs, and send the signature with the rest** | Exact cuts. The receiver buffers the unsigned parts. A sparse log's run is completed after 1 MiB, or it would block its group. |

The options were not measured against each other. A depth-first walk along heads, from the logs that are split, keeps to one sync group without computing groups.

**The first confirmation did not get earlier.** It needs one whole run of each log of the group, from an empty model, during slow start.
Stored runs now merge to 24 KiB, not 64. With 12 devices and rich data, that took the largest checkpoint from 6934 to 5298 operations,
and left the first confirmation at 2.6 s. The two builds also differ in other changes.

## Choosing the codec

A rate takes seconds to measure, so the round trip decides until then. The mesh and LANs keep packs.

## A quarter of a core

Devices were paused for 75 of every 100 ms, on top of the machine's load. Seconds for 96,000 rich operations, whose bytes take 9 s:

| Build | Not paused | Paused |
| --- | --- | --- |
| TCP, load 70 | | 12.1 |
| QUIC, load 70 | 12.1 | 18.0 |
| QUIC, later, load 150 | 13.6 | 29.1 |

With 240,000 rich operations at load 120 the paused merge took 70 s. Nothing falls back to packs when the encoder is slower than a slow link.

## With 0.1.0

Merges of 48,000 operations verified with old hubs (10.0 bytes per operation), with old devices, and with some of each.
