# The checkpoints around a snapshot download

## Problem

Of the truck's download, 0.6 to 1.1 MB were [unattributed](download-floor.md), and on `bgan` 17 s passed after the last row. The checkpoints after the
snapshot travelled as packs of 10 bytes per entry, with a hash per log, and only after that row. The link was idle between the offer and the request.

With `KUMO_LOG_LEVEL=debug`, a node logs the kind and size of each message. All figures are single verified runs at a load average of 70 to 200
on 32 cores. Bytes and times on a link are reliable there. The views' threads have low priority, so a merge's total is not.

## Options

| Option | Result |
| --- | --- |
| A request that precedes the offer | Not built. Two devices of a truck often have an uplink for a moment, and both would get rows. |
| **Checkpoints whenever the link waits for no chunk** | Chosen. They fill the same round trip. The subscription must then precede the hub's status. |
| Checkpoints during the rows too | Rejected on paper: with five trucks, they are 6 MB that a second snapshot replaces with 1. |
| **[Merged checkpoints](thin-links.md) that omit the receiver's own logs** | Chosen. They need the snapshot's chain, so they wait undecoded. |
| Decoding them on arrival, with one explicit hash per log | Rejected on paper: 38 kB for 1,200 logs is 1.3 s of `bgan`, to save 0.5 s of CPU. |

Any message that leaves a gap now waits until the next step, and longer only during a fast-forward. An offer and its checkpoints can arrive in one burst.

## Every byte of a `bgan` download

At full size. It took 5.06 MB before, with 4.10 MB of rows. Those shrank through changes of the ledger; this work's gain is in the rest, 0.96 to 0.55 MB.

| Part | kB | Seconds from the link's start |
| --- | --- | --- |
| The first merged checkpoints | 67 | From 0.7 |
| Rows | 3,820 | Queued from 2.3; the chains have fast-forwarded by 133.4 |
| Later merged checkpoints, with reconciles | 261 | The first device has merged at about 140 |
| Hubs' queries for missing entries, since [removed](upload-signatures.md) | 50 | |
| Offers and other messages | 17 | |
| QUIC headers, acknowledgments and parity, by subtraction | 151 | |

The first device was done 141.5 s after the heal, and the last at 154.9 s, although the relay had served all of them together.
**The goal of 120 s is missed:** the rows alone take 126 s of this link.

The remainder after the snapshot is up to 65,536 entries, at 6 bytes each. A snapshot on demand would replace them with a quarter of the bytes, but
needs a majority's signatures first.

## The row codec

The decoder was believed to cost the relay 12 s. Alone it takes 2.6 to 2.9 s on standard rows and 6.5 s on rich ones, a third of their
time on `field` even on half a core. The whole relay took 9 to 11 s. The codec was not changed.

One more model was tried: a row's predicted coded size, from the sizes of its item's and its site's rows, as a context of its layout and integers.
Stock rows fell from 1,273 to 1,241 kB, and rich ones from 942 to 909. That is under 1% of the download for 70 lines, and was dropped.

## Five trucks

Five trucks of three devices upload 1.2 million operations, having missed a million. Two defects showed in the messages:

- A truck that had missed the start of the shared stream got packs, and could not catch up. It now gets its own merged stream.
- A relay that asked for packs discarded the coded checkpoints in flight. That counted as a failed partial pack, so it got whole
  packs from then on, its own entries included. It now decodes them.

| | Load | Largest download, MB | Merge, s | Camps' p99, s |
| --- | --- | --- | --- | --- |
| Before | 170 | 15.2 | 76.9 | 25.6 |
| With both changes | 70 to 220 | 8.9 | 53.6 | 11.7 |

The goals are 41 s and 2.5 s. In the second run, starved relays still asked for packs 11 times. A hub had two or three subscribers, so one of
those could set the rate of admission. While the stream was coded, it ran at 190 to 240 kB/s, near the link's rate. An idle machine has not been measured.

## Rich data

At full size on `field`, the download took 10.25 MB: 9.47 of rows, 0.41 of checkpoints, and 0.37 of the rest. Earlier runs took 10.64 and 11.15 MB for the same rows.
The chains had fast-forwarded 44.5 s after the link's start, and the devices merged 47.8 to 52.8 s after the heal. **The goal of 38 s is missed:** the rows alone take 40 s.
