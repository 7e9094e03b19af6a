# Following the fleet on a thin link

## Problem

At 28 writes a second and 15 hubs, a camp downloaded about 50 kbit/s. At 20 kbit/s it fell behind for good, and at 10 its own write was still tentative after 100 s.
The entries need 1.3 kbit/s. Each also costs a chain hash of 32 bytes and its log id twice, each checkpoint two more hashes, and each message a certificate of 600 bytes.

## Options

| Option | Result |
| --- | --- |
| Fewer certificates alone | It already happened behind a queue. By arithmetic, the chain hashes alone take 7 kbit/s. |
| The camp's own receipts first | Not built. A receipt is confirmed only within a confirmed view, and a camp that keeps up needs no shortcut. |
| Omit the hashes, and compress with zstd | Not built. It needs no state, but by estimate leaves 10 kbit/s. |
| **Omit the hashes, and code all entries of a message as one slice per log** | Chosen. It needs a model per link. |

## Measurements

`kumo bench follow --items 200 --links field --truck-link kbit=10 --follower-write-seconds 20`, 15 hubs, one verified run each at a load average above 100.
Rates include IP headers.

| Build | Warmup | Down, kbit/s | Lag, entries | Slowest own write |
| --- | --- | --- | --- | --- |
| Merged once the send queue has measured the rate | 40 s | 10.0, the link's rate | 508 | 52.7 s |
| Also while the round trip takes 1 s; fewer progress reports | 120 s | 6.8 | 187 | 5.2 s |

The warmups differ, so the rows do not give the second change's own gain. In the first run's trace, 40 to 80 kB of packs were queued before the rate was known.
A message of 5 s has 2.2 kB, which is 3.5 kbit/s. The benchmark has 32 writers; 1,200 would add about a byte per entry, and 19 kB once for their log ids.

## What failed

In the second run, two of four camps at 2 Mbit/s became thin too. A delay within one burst of 3 kB, probably a pause of the receiver, had ended QUIC's startup at 14 kB/s, and no later message was
large enough to correct that. Startup now ends only after 6 packets or 0.9 s, and a rate below 100 kB/s is reported only after 2 s of a busy path. The wrong rate had also slowed the next
transfer: in the packet simulation, 500 kB took 3.5 s and now take 2.8. A link that was thin during a transfer still stays so until the next one.

## Staying thin on TCP

These links run on TCP, because handshakes with 15 hubs fill 10 kbit/s for about 20 s. TCP never measures a rate there. Its round trip fell below 1 s as soon as the link got
fewer messages, so the interval alternated between 0.5 and 5 s.

Staying thin after one long round trip was rejected on paper, since one lost packet on a fast link causes that too. A link now stays thin while more than one in nine changes
of its round trip reaches 1 s. With the command above and a warmup of 120 s, that alone took the download from 6.9 to 4.0 kbit/s, the lag from 184 to 119 entries,
and the slowest own write from 4.6 to 3.2 s, in one run each.

Since then, [every uplink gets merged checkpoints](budget.md).
