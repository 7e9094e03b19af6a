# Replication and the replica core

## Problem

On a field link, bytes are the limit, so each byte may cross an uplink once. On a device, CPU is the limit, so each
remote entry should be verified and applied once. Both must hold on any connected graph of links, since nodes that meet
without a hub must still sync everything.

## Decisions

**Checkpoints by subscription, entries by have/want plus push.** Pushing everything is the lowest latency, but the 12
devices of a sync group all store the same 12 logs, so their relay would receive each entry 12 times. Pulling everything
costs a fresh write one more round trip (600 ms on an uplink). So a backlog is announced and requested from one peer per
log, and only growth of at most 256 entries is pushed. Between confirmers everything is pushed by the hub that first got
it, and the others announce and request after 300 ms, which covers a broken mesh link.

**Who gets unconfirmed entries follows from one number.** Each node reports its distance in links to a confirmer with a
majority, as in distance-vector routing with poisoned reverse. Entries flow towards a smaller distance, and elsewhere
only if neither end has one. The first idea, to derive this from the link's kind, fails for a hub that reaches the
majority through a device and for a removed device.

**A device's core never decodes a confirmed pack.** The checkpoint lists its membership effects, which the confirmers
derive and check, so the core hashes the pack and appends it. Decoding happens once, on the view thread.

**Partial packs.** A truck would otherwise download, as checkpoints, the 2.4 MB that it has just uploaded: 10 s at
2 Mbit/s. Omitting the pack entirely was the first plan, but every checkpoint also has a few live writes of other camps.
The sender now drops the logs that the receiver stores if that removes half of the pack, and the receiver re-encodes and
compares the hash. With nothing missed, the truck downloads 53 to 84 kB.

**Two incarnations per process.** An operation depends on the published view, and an anchor on everything held. In one
log, a write after an anchor would have to wait until the view had applied that anchor's past.

**Devices sync history lazily.** A checkpoint can be fetched again, so it is synced within 5 s, or with the next local
write. The boot marker records the confirmed length, so a node that lost some does not answer with a shorter prefix.

## Measured changes

3 hubs, 30 truck devices and 1 other device on `lan`, 240,000 operations written entry by entry, 32 cores, release builds
timed alternately, three runs each.

| Change | Whole benchmark, wall | Its CPU | `merge_seconds` |
| --- | --- | --- | --- |
| First working version: every entry pushed at once | 42.6 s (42.0-43.3) | 763 s | 1.93 (1.83-2.74) |
| Streams of pushes away from confirmers gathered for up to 100 ms | 30.4 s (29.8-32.3) | 373 s | 1.12 (1.12-1.31) |

The second row includes ten minutes of other commits, so it is an upper bound of this change's gain. The profile that led
to it showed signature checks and thread wake-ups: each offline write cost 11 peers one of each. The change also lowers
the backlog's heads per entry from 6.0 to 0.8, because the benchmark writes four days of work in 25 s, and with that the
bytes per operation from 10.4 to 7.3. Real backlogs, with a write every 43 s, get neither the saving nor the fewer heads.

## Wrong guesses

- The slow setup (150 s) looked like the cost of gossip. Gathering pushes did not change it: the benchmark kept only two
  writes in flight per sync group and waited for fsync.
- A 3 s gap before the first confirmation looked like a stalled transfer. It was the benchmark's observer: it read the
  hubs' views, whose low-priority threads were starved by other work on the machine.

## Why confirmations stalled during a merge

Write to confirmed in other camps had a p99 of 3.6 to 5.7 s during a merge on `field`, against 0.9 s outside one. The first
guess was the size of upload batches, 2 MiB of entries. Each row is one run of 97 processes with `--backlog-batch 4`, eight
clusters at once on 32 cores:

| First batch; largest | p99, s | Worst write per 3 s, after the first checkpoint | Upload, MB | Largest checkpoint |
| --- | --- | --- | --- | --- |
| 2 MiB; 2 MiB | 3.6 | 1.7 to 2.7 s | 1.77 | 65,536 |
| 256 KiB; 2 MiB | 4.3 | 1.6 to 2.6 s | 1.83 | 65,536 |
| 256 KiB; 1 MiB | 3.9 | 1.4 to 1.6 s | 1.88 | 65,536 |
| 256 KiB; 512 KiB | 3.8 | 1.2 to 1.5 s | 1.95 | 65,536 |

The size set the latency in the steady state, but not the p99, and the last column gave the cause. A sync group of 12 has
spilled its oldest 65,536 entries into a block, and a block was relayed whole whatever the limit: 8 s of upload with nothing
confirmed, then a checkpoint that took every camp 3 s. Cutting the block in its stored order would not help, since it has one
log after another and no entry can be held before the last log arrives. It is now cut by the timestamps of its runs. With
1 MiB batches, the p99 is 1.7 s and the first confirmation comes after 4 s instead of 10. It costs about 6% more bytes.
Blocks still travel whole between hubs and towards camps, where encoding them again would cost a hub 4 s per 9.6 million entries
and receiver (estimated).

## Batches on a link that drops

With 4 s online and 8 s offline, each connection leads to another hub, so a partial message is not resumed and the batch in
flight is lost. One run each of 1.7 to 1.9 MB, on a loaded machine:

| Batch size | Whole backlog confirmed |
| --- | --- |
| 2 MiB, and whole blocks | 375 s |
| From 128 KiB, doubling, on every new link | 165,000 of 240,000 operations after about 400 s |
| From 128 KiB after a lost link, growing by a quarter (chosen) | 326 s, with a backlog that had 12% more bytes |

Doubling was worse than nothing, probably because the third batch just missed the end of each connection, and it was more than
half of the bytes. The gain of the last row is small. The real cost is 1.8 s of handshakes and request in every 4 s. Not tried: returning
to the same hub, which would resume the batch.

## The queue of a slow link

On 20 kbit/s, a truck never finished. Its hub had queued 1 MiB of checkpoints, which is seven minutes, and then recommended a
snapshot. The chunks waited behind that queue, so the download timed out and started again every 35 s. The limit now follows the
time that a full queue takes to drain, from 16 KiB to 1 MiB, and a message of checkpoints is no larger than the limit. The next run had no such
restarts, but no jump either: the truck replayed, and fell behind, since the fleet's writes need twice the link's rate. Not tried: a
smaller margin for a jump on a slow link. [Compact checkpoints](#compact-checkpoints) later closed the gap.

## Fewer messages per device

A hub gathered small checkpoints only for a camp with no unconfirmed write, and a relay passed every message on at once. Now every
link gathers them, and sends early only if the receiver stores one of their entries. A relay reads and encodes a message once for
all its devices, and no longer decodes a large pack to find that a device has one entry of it. The gain of each part was not
measured alone, and with the old interval of 0.4 ms per member the sum gained nothing at 95 processes, where checkpoints are
further apart than that. The interval is now 2 ms per member, at most 0.5 s. Core and network thread of a fleet device on `field`:

| Run | CPU per second of the merge | Runs per second |
| --- | --- | --- |
| Before, 95 processes, loaded machine | 6.9 ms | 42 |
| After, 97 processes, idle machine | 6.6 to 8.7 ms | 47 |
| After, 1,215 processes on 63 machines | about 3 ms | about 15 |

The small fleets are no test of it: 60 devices share the benchmark's 128 requests per second, and each write is awaited by a
relay. No run of the old code at 1,215 processes has figures per thread. The cost is that another device's write can arrive up to 0.5 s
later on each link. An interval that grows during any stream, whatever the fleet's size, was rejected, because it would slow
small clusters that have CPU to spare.

Not built: verifying only the last certificate of several queued messages (the core thread has normal priority, so it rarely has
a queue).

## The run that did not finish

With 4 s online and 8 s offline, one of three runs had been stopped after 780 s. The guess was that the truck only lost the race against the
fleet's new checkpoints. Debug logs of four more runs (555, 579, 602 and 806 s; 97 processes on 8 cores each) showed two faults in the snapshot download:

1. **It started again at every new snapshot.** A lost link dropped the download, the next hub had deleted all but its newest snapshot, and
   nearly every chunk differs between two. The truck's own upload makes about four snapshots. A fleet that makes them faster than a link fetches
   one would starve it forever. The device now resumes its snapshot, and hubs keep up to 8 replaced ones for 30 minutes.
2. **The relay and a device waited for each other.** With no hub, the relay asked a device of its site that had once offered an old snapshot.
   That device expected the same chunks from the relay, so it did not refuse. The stall timeout of 30 s then wasted two of every three connections.
   A peer with an older snapshot is no longer a source.

| Change, cumulative | Every peer merged, s | Backlog confirmed, s |
| --- | --- | --- |
| Before | 555, 579, 602, 806 | 398, 410, 423, 375 |
| Fix 1, compact checkpoints, the early batch and smaller batches | 723, 722 | 315, 326 |
| Fix 2 and the [path hint](../merge/transport.md#a-window-for-the-next-connection) | 133, 146, 155 | 132, 146, 147 |

Fix 1 alone showed no gain, because both of its runs met fault 2. **Most of the last row is the emulator's doing.** The larger window lengthens the
measured round trip, and with it the timeout, beyond 8 s. The connection then survives, and the emulator has no retransmission backoff. With 16 s
offline every cycle needs a new connection: 583 and 703 s, against about 200 s if no byte were repeated. Over the kernel's TCP between machines, with 2 to 6 s
online and 8 s offline, one run took 669 s and three jumps, and uploaded 5.8 MB. That run had no counterpart before the fixes.

A first version of fix 1 resumed its snapshot even when the only peer offered an older one, which stalled for good. Reading found that, not a run.

Left: a hub estimates a replay at the full size of its packs, although the truck stores most of their entries and small checkpoints travel
compressed. After a slow first jump it therefore recommends a second one.

## Compact checkpoints

A checkpoint of one write took 200 bytes, and 28 per second are twice a link of 20 kbit/s. One pack for the whole message, from which the receiver
rebuilds every checkpoint, might reach 30 bytes, but the core thread would have to decode entries and extend hash chains. The simple version omits
the parent and the pack's hash, and compresses the message: about 85 bytes, of which 32 are the log's chain hash.

| 30 x 800 operations, 20 kbit/s, 2 s round trip | Every peer merged, s | Truck download, kB |
| --- | --- | --- |
| Before | 269 | 639 |
| Compact checkpoints alone, 7 runs | 114 to 126 | 240 to 282 |
| With all later changes, 8 runs | 143 to 160 | 317 to 359 |

The link now just follows the fleet, so a lag is never recovered. **The later changes cost 30 s here.** The likely cause is the early batch: it
fills this uplink for 13 s before the first round trip is measured. That was not isolated.

## The early batch

A new uplink was idle for the round trip between `Have` and `Want`. The relay now sends 192 KiB of entries at once, from logs of which nothing is
in doubt: those not sent since the last `Want`. Acknowledging each batch would make every log eligible, but the last acknowledgment is lost with the link.
On `field`, the merge took 2.8 s more than its floor, against 3.3 to 3.5 s, together with the smaller batches below (one run against three).
On `lan` it changes nothing: 0.90 against 0.89 s until the backlog is confirmed, medians of 7 runs.

## Batch size by the uplink's speed

A batch of 1 MiB is 19,000 operations, and a stored batch of up to twice that was relayed whole. Every device applies that checkpoint at the same
moment, and a fresh write's confirmation waits behind it. 317 processes on 8 cores have the density of 1,215 on 32. One run per machine; their speeds differ.

| Batches | Write to confirmed, p99, s | Merge, s; its ratio to the floor | Bytes per operation | Largest checkpoint |
| --- | --- | --- | --- | --- |
| 1 MiB | 3.6, 4.5, 3.1 | 48.0, 45.0, 44.7; 1.22, 1.14, 1.15 | 11.2 to 11.3 | 26,000 |
| 512 KiB everywhere, and the early batch | 3.1, 2.8 | 47.5, 46.3; 1.14, 1.12 | 11.9 to 12.0 | 13,000 |
| 512 KiB after a slow batch | 3.1, 2.6, 2.6 | 46.3, 46.2, 45.3; 1.13, 1.14, 1.10 | 11.6 to 11.7 | 19,000 |

The price is 4% more bytes, which leaves the merge no faster. 256 KiB was not tried, since it would pass 12 bytes per operation.
The last row's 19,000 came from a short batch that made the uplink look fast, so an uplink now stays slow until its backlog ends.
With that, 1,215 processes on 32 cores had a p99 of 2.3 to 2.8 s (4.1 before), 1.10 to 1.15 times the floor, and 11.8 to 11.9 bytes per operation;
the view changed too. Three trucks on 8 saturated cores gained nothing: a p99 of 22 s in one run, against 13 and 19 s on another machine.

512 KiB everywhere was wrong for a LAN. Medians of 7 runs with 34 processes on 8 cores, until the backlog is confirmed: 0.89 s with 1 MiB,
0.97 s with 512 KiB, and 1.35 s where the relay divides its devices' batches of 1 MiB.
