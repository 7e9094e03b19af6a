# Parity for the end of a burst

## Problem

The last of 150 camps finished 2 s after the last confirmation. A checkpoint of 60 packets loses one in half of the camps, and its retransmission
in one or two, at 0.65 s each. A single write meets the same delay on each of its two satellite crossings. Only control messages had copies.

## Options

| Option | Result |
| --- | --- |
| Send the last round trip's bytes twice | Not built: at the link's rate that takes as long as a retransmission. |
| One XOR packet | Not built: 12% of such checkpoints lose two packets, so some camp always waits. |
| Code UDP datagrams below QUIC | Not built: a hub would keep state for unauthenticated addresses. |
| A Reed-Solomon or RaptorQ library | Not used. They need erasures aligned to symbols, and noq chooses the packet boundaries. |
| **Reed-Solomon over the columns of the stream, in datagrams** | Chosen. It replaces the copies: one row over a short message is a copy. |

The receiver reads its streams unordered, which also keeps the gaps out of noq's buffer, and so away from its limit of 1,024.

## Results

Simulated field link, 400 messages, one per second. A retransmission would add at least 600 ms.

| Message | Loss | Median, ms | p99.5, ms | IP bytes per byte |
| --- | --- | --- | --- | --- |
| 500 B | 1% | 303 | 319 | 2.74 |
| 60 kB | 1% | 550 | 607 | 1.16 |
| 60 kB | none | 550 | 550 | 1.07 |

Each change alone, on 1.8 MB up and 5 MB down, four seeds:

| Change | Upload, s | Download, s |
| --- | --- | --- |
| Before | 30.4 to 30.8 | 22.8 to 23.1 |
| Parity | 30.4 to 30.6 | 22.3 to 22.5 |
| Packets of 1,452 bytes | 30.1 to 30.4 | 22.2 to 22.7 |
| A first window of 44 kB, not 32 (dropped: 7% more bytes at 20 kbit/s) | 30.1 to 30.3 | 22.3 |
| The estimate does not fall while the sender drains its queue | 30.1 to 30.4 | 22.1 to 22.2 |

Headers, 1% of loss and the one-way delay put the upload's floor at 29.8 s. In the whole merge with six camps, the last one followed the last
confirmation by 1.2 to 1.4 s before (three runs), and by 0.6 to 1.3 s after (twelve runs, median 0.75), on builds that differ in other changes too. It was not measured with 150 camps.

## Cost

In that merge, parity was 13% of the hubs' bulk bytes, and 7 kB of the truck's upload, which is saturated and gets none until its end. The first
version also doubled every short checkpoint, about 3 kB/s per camp all day by calculation. Those now get parity only for 2 s after the camp has written, or after a long burst.
