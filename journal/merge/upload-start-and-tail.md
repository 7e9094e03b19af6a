# The upload's start and tail

The merge took 27.7 s, and the upload's UDP payloads 24.8 s. Temporary log lines recorded every packet on the truck's link and every message.
All runs below are single and verified, at a load average of 70 to 180 on 32 cores. Bytes and handshake times are reliable there; total times are not.

## Where the 2.9 s went

| Stage | Seconds | Floor |
| --- | --- | --- |
| Until the next probe leaves | 0.1 to 0.2 | 0 |
| The probe's answer | 0.6 | 0 |
| QUIC's handshake | 0.65 | 0.6 |
| IP headers and 1% loss, less the payloads before the first batch | 0.5 | 0.7 |
| The last byte's way to the hub | 0.3 | 0.3 |
| Confirmation: four crossings between hubs | 0.25 | 0.2 |
| The last checkpoint's way to a camp, and applying it | 0.4 to 0.7 | 0.3 |

So 6.15 bytes per operation need about 25.7 s on this link, not the 24.8 s that the benchmark prints as its floor.

## Changes

| Change | Its own gain | Cost |
| --- | --- | --- |
| A relay that is cut off repeats QUIC's first packet in place of waiting for a probe | The link is up after 0.68 to 0.99 s in six runs, against 1.27 to 1.43 s | 2.7 kB/s in an outage. It is limited to a relay that reaches no other site and none of three hubs, whose uplink is then almost surely down. |
| A finished handshake pauses the others, and an abandoned one sends no close | UDP to other hubs or from other devices: 21 kB before, 4 kB after | A hub without a majority delays the next QUIC handshake by two round trips. |
| Control messages get little parity during a transfer | Not measured alone | |

At full size the upload took 6.49 bytes per operation, against 6.61. Of that difference, 0.07 is in the messages, which these changes do not touch. The transport's part fell from 0.36 to 0.31.
The link was then idle for 0.25 s between the first batch and the last.

Not built:

- **0-RTT** would save 0.6 s, but only for a process that has run since its last contact.
- **A first packet without padding** would cost a quarter of the bytes, and let hubs amplify forged packets tenfold.
- **Batches of half the size** would save 0.14 s in a failover, and cost about 0.05 s in every merge.

What is left besides headers and losses: 11 kB of requests from the truck's devices to the hub, 8 kB of other messages, 7 kB of final parity, and about 20 kB of acknowledgments and rate probes.

## The camps' confirmation latency

Its p99 had risen from 1.2 to 1.9 s since the preview. The `field` profile had meanwhile gained 1% loss, while the camps kept the TCP links that they had dialed before the shaping. Half of all large
checkpoints then waited a round trip for a lost packet. One build gave a median of 1.00 s and a p99 of 1.6 s without the loss, and 1.46 and 4.3 s with it. The benchmark now has the camps dial again,
which gives them QUIC and its parity. That is a correction of the benchmark, and no gain of the product.

## Power loss at the peak

120,000 operations from 12 devices. The times are those of 98% of the upload, which takes about 13 s without a fault.

| Victim | Seconds | Link down for |
| --- | --- | --- |
| Leader | 12.9, with a pause of 1.3 s in confirmation | |
| The truck's hub | 16.8 | 1.3 s |
| The truck's relay | 19.3 | 3.1 s |
| The same, with a timeout of 1 s in place of 2 during a transfer | 17.5 | 2.3 s |

Another 1.5 s goes to about 95 kB: the bytes in flight, an incomplete batch, unsigned parts, and a new model. A relay that stalls for 1.25 s in a transfer is now replaced although it is alive.

## Five trucks

Five backlogs are 7.9 MB of coded checkpoints, or 34 s of every downlink. The first run took 62 s, for two reasons:

- A truck that uploads got packs, so that they could omit its own entries. It therefore downloaded the other trucks' entries at 11 bytes each. It now joins the coded stream while it lacks more of those than of its own.
- A relay that lacked CPU time for a moment asked for packs up to five times in two seconds, and each request quadrupled the period. Requests within a period no longer count.

The second run took 110 s at twice the load, where the relays really decoded more slowly than their links. With a quarter of the operations, two runs took 15.0 and 34.3 s.
In the first, a camp downloaded 7.2 bytes per operation and the trucks got the stream. The camps' p99 was 10.8 and 16.8 s, so no run has met the goal of 2.5 s.
