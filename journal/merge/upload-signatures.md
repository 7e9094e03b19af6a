# The last second of the upload

## Problem

The merge took 27.5 s on an idle machine, and its goal is 27. The runs here are single and verified, at a load average of 70 to 200 on 32 cores.

| Part, before | Seconds |
| --- | --- |
| Until the next handshake leaves: 0 to 0.47 | 0.23 |
| The handshake, and encoding the first batch | 0.7 |
| Entries: 5.99 bytes each | 22.45 |
| Signatures and the headers of runs | 0.5 |
| IP and QUIC headers, 57 bytes per packet | 1.0 |
| Lost packets | 0.25 to 0.4 |
| Requests and reports of the truck's devices | 0.3 |
| Acknowledgments, parity and other handshakes | 0.4 |
| The last byte's way to the hub, and its confirmation | 0.6 |
| The last checkpoint, of 50 kB, until a camp has applied it | 0.65 |

**The entries are at their entropy.** Sites, items, quantities, names, text and timestamps are each within about 3% of the figure computed from the
generator. The guess that the codec had 0.3 bytes to give was wrong.

## Changes

| Change | Its own gain | Cost |
| --- | --- | --- |
| Signatures with every second batch, except in the first and last three | About 750 bytes per such batch of a large sync group; an estimated 10 kB, or 0.15 s | A failover repeats up to 0.55 s more. Checkpoints come in bursts, so camps get the coded stream: fewer bytes, and a model at their relay. |
| A relay forwards no request before its uplink's first status | 29 requests for the reason of a lost quorum: 4.5 kB | A request in that round trip is repeated. |
| The largest sync group goes first | The last checkpoint is half the size, 27 kB of packs against 50: 0.1 s | |
| Large checkpoints stay coded until their backlog ends | 25 kB in the last two, or 0.1 s (computed) | |

With the first three, the upload took 6.39 bytes per operation against 6.52, and its messages 6.13 against 6.21. That run had missed a million operations and
the earlier one 9.36 million. It merged in 27.08 s although its link came up late, at 1.08 s. The camps' p99 was 2.2 s, against 2.0.

With all four and eight camp devices, two such runs took 27.19 and 27.41 s, 6.40 and 6.45 bytes per operation, and had a p99 of 1.8 and 2.5 s.
**No run has met the goal,** and none had an idle machine. In both, 0.7 s passed between the last confirmation and the camps, of which 0.3 s are the link's delay.

## What failed

Fewer signatures first gained nothing. Entries stayed staged for over a second, so the other hubs asked the truck's devices who held their dependencies: 68 answers, or 12 kB.
A hub now asks after 2 s. On `bgan` that still gave over 200 answers, so a thin link keeps every signature.

## Not built

- **Twice as many handshakes in an outage** would gain 0.12 s, and take 43 kbit/s of a link that may have 10.
- **A coded upload on `starlink`.** Its 10 Mbit/s count as fast, so the upload is 2.8 MB of packs, or 2.25 s. The codec would need about 1.7 s at the hub, and
  more than the packs on a tablet. That choice needs an idle machine.

## Power loss at the peak

120,000 operations from 12 devices, before the changes above. Without a fault the camps would be done after about 14 s (computed).

| Victim | Camps done, s | Link down, about | Uploaded bytes per operation |
| --- | --- | --- | --- |
| The truck's hub | 16.9 | 1.4 s | 6.9 |
| The truck's relay | 18.5 | 2 s | 7.1 |

The relay's 4.5 s are its timeout of 1.25 s, a handshake, and repeated bytes. A new relay that is still downloading knows of no confirmation, so its three early batches repeat 61 kB.
