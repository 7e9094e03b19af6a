# From a write in a camp to its confirmation

## Problem

On field links with 1% loss, the p99 was 1.6 to 1.8 s when idle, 3.7 s with the truck at a hub, and 13 s with three trucks. The floor is 0.8 s.

## Where a slow write waited

Temporary log lines timed each write's proposal, the sending of its checkpoint, and the commit in its camp.

| Wait | Cause | Change |
| --- | --- | --- |
| 10 s and growing | A relay that lacked CPU time for a second asked for packs, and got them for 10 minutes. Three trucks' packs exceed a downlink. | Packs for 1 s, and 4 times as long with each request. A stream of 16 checkpoints restarts for one subscriber. |
| 13 s and growing | A hub with a truck and one camp sent packs. By reading: only the median subscriber's lag started the coded stream. | The rate of confirmation above 16,000 entries per second counts as lag too. |
| 7 s | A hub without camps admits a backlog at once. | The leader paces it. |
| 1.2 s | Admission works in batches of 12,000 entries. Checkpoints had 25,000 to 50,000, and send queues 300 kB. | The leader paces it, and fresh writes overtake. |
| 0.5 s, at the start | A QUIC connection sends 32 KiB in its first round trip, and the first coded message waited for the model. | Three small checkpoints first, the first as a pack |
| 1.2 s, when idle | The benchmark counted the move from TCP to QUIC that its own shaping causes. | `--settle-seconds`. The gain over TCP is that of [parity](quic.md). |

## Design

The leader takes a limited prefix of the loose order every 0.2 s, and then a second cut with the fresh writes. The limit rises by 3% while its
median camp's send queue is empty, and falls otherwise. Any causally closed cut is valid, so followers are unchanged.

Finer admission was not built: a sync group's entries are held only once a signature of each of its logs has arrived. [Admission](coded-fanout.md)
stays, since it bounds what hubs order again after each fresh write. A write at a hub depends on the held backlog, and waits for it.

## Measurements

Real processes on one 8-core machine, `--profile fast` with the log lines, every run verified. The time between proposals was fixed at the 182 ms of 1,215 members.
`kumo bench merge --packets --links field --uplink loss_percent=1 --confirmers 3 --missed-operations 0`, with 9 camps of one device (12 for one truck on its uplink).
Before and after alternated, with a new loss seed for each pair. "Before" already has QUIC parity. Seconds:

| Case | p99 before | p99 after | Merge before | Merge after |
| --- | --- | --- | --- | --- |
| Idle, 2,660 writes | | 1.08 | | |
| One truck on its uplink | 1.70, 1.86 | 1.63, 1.76, 1.77 | 28.0, 28.0 | 27.3, 27.4, 27.4 |
| A truck of 15 devices at a hub | 4.0, 4.2, 4.2 | 2.5, 3.1, 3.2 | 7.9, 8.0, 8.6 | 7.9, 8.0, 8.4 |
| Three trucks of 8 devices, 720,000 operations | 2.8, 9.1, 10.9 | 2.5, 2.6, **11.2** | 29.7, 36.8, 37.1 | 29.1, 29.4, **38.1** |
| A truck at a hub; camps at 5 Mbit/s and 300 ms, not tuned to | 5.5 | 5.4 | 9.6 | **10.6** |

- With the truck at a hub, the median fell from 2.7 to 1.7 s, for 3% more bytes. The slowest writes met a gap of 0.7 to 1.4 s in their camp's checkpoints:
  a saturated link gets no parity.
- Another benchmark shared the machine during every three-truck run over 9 s, so those rank nothing. In the one of 11.2 s, two starved relays asked for packs repeatedly.
  Each request discards the coded checkpoints in flight.
- In the last row, 3 or 4 camps were still on TCP. The median camp took 5.8 s before and 6.3 s after, since the limit rises slowly.

Single runs of the steps. With the truck at a hub, pacing alone took the p99 from 4.7 to 2.9 s and the merge from 8.26 to 8.54 s; the small first checkpoints then gave
8.14 and 8.31 s. With three trucks, pacing alone gave 10.4 s. The rate of confirmation gave 12.9 s, because one QUIC connection from before the shaping was slow, and all
changes 2.7 s. The gains of the two changes to the coded stream were therefore not separated.
