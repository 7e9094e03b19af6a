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
