# Topology: a path-vector tree instead of a relay election

## Problem

Each camp should hold one uplink, replace it within seconds, and merge quickly when groups meet. Any nodes that can
reach each other must also connect with no hub, without 1,215 nodes dialing each other.

## Choice

An election per site needs separate rules for a relay that loses only its uplink, for relays that meet, and for sites
with no hub. One ranking of routes covers them all: a majority hub before a minority hub before no hub, then the
nearest relay, the smallest relay key and the shortest path. A route lists its nodes, which prevents loops and tells a
device its relay's address. Two nodes with a majority are always connected, so only the others search, and a healthy
fleet dials nothing. Only this design was built.

In the simulator, 1,215 nodes settle within 5 s and under three handshakes each, with two or three camps per hub.

## What the tests and clusters found

| Finding | Fix | Result |
| --- | --- | --- |
| Devices take turns to search for their relay, and each had its own burst of probes. | Only relays get a burst. | With no hub, from 374 handshakes per camp in 5 minutes (40 camps) to 12 (8 camps). |
| On random reachability graphs, seed 66 oscillated: two devices of different sites each preferred the other's route, because it passed through their own site's relay. The first guess, too few bridges at a minority hub, was wrong. | A route through another site is ranked by length alone. | 1,000 seeds connect and then stop changing. |
| On `lan`, every truck group reached a hub as fast as its neighbours, and downloaded the snapshot before the groups merged. | A relay whose site may be merging leaves a new uplink unused for 25 ms, and a replaced uplink closes at once. | Download from 14.9 to 2.9 MB, upload from 3.4 to 1.8 MB (one run each). |
| Hubs that started before their enrolment backed off for up to 8 s each. | They wait on an open connection. | Adding 14 hubs went from 21.2 to 6.3 s. |
| With 7 of 15 hubs reachable, every device that searched for its relay redialed those hubs: 1.0 KB/s per uplink after 8 minutes. | Such a device redials a hub of its own group after 30 minutes. | From 337 to 127 simulated handshakes per camp in 10 minutes. That is still above 100 B/s. |
| Gossip waited 250 ms to batch, so two new confirmers did not know each other when the founder died. | No delay on a new link or in a small cluster. | The test passes. |
| Starting 1,215 processes on an overloaded machine made 62,000 connections, probably most of them probes after slow handshakes. | The first probe waits 4 ms longer per known address. | 35,000 connections, under a higher load. Still ten times the simulator's count. |

## Idle traffic without a majority

The goal is 100 B/s per uplink. Heartbeats take 17, and a handshake about 2 KB on both uplinks, so a camp may start
about one per minute that finds nothing new. It made 127 in 10 simulated minutes (1,044 B/s on real processes).

| Change | Simulated handshakes per camp in 10 minutes, 7 of 15 hubs |
| --- | --- |
| A minority's route lists its hubs, so no device dials them again. Redundant probes slow to one per 2 s per member; a site's searching devices share that rate, with a random phase. These went in together. | 127 to 5 |
| Fallback hubs are ordered by a hash of the site (see below). | 5 to 13 |
| The hubs of a mesh share one rate. The guess that they caused the 13 was wrong: they were still in debt from their burst. | 13 |
| A searching device counts a hub whose key it does not know as a probe. | 13 to 5 |

Slow probing is safe because either group may find the other: a small group covers every address within its bursts,
and a large one has many probers. Two designs were not built. A bitmap of the group's members in every route would end all
redundant probes, but each join would be broadcast at 1.5 KB per link with 12,000 members. A plaintext group tag before
TLS would make probes cheap, but tells a non-member something.

With 400 camps and 8 of 15 hubs down, the busiest hub sent 14 MB/s, the traffic of about 245 camps: each site rotated one
list of hubs, so all sites of the failed hubs arrived at the same next one. Fallbacks are now ordered by a hash of the site.

## A route storm with a minority of hubs

With 7 of 15 hubs reachable, 1,200 devices on 8 cores never finished reconnecting. The first guess was the link emulator, and it was
half right: dials into the partition held all its connection permits, and 16,000 abandoned connections queued at the hubs' listeners.
They now have their own limit. But 300 devices on 4 busy cores, far below any limit, still kept those cores full for the whole outage,
at 96 to 176 kB/s per idle uplink in three runs. On less busy cores the same start settled in seconds, so the state sustains itself.

A trace of one device showed dozens of `Majority` routes within half a second, although no hub had one. A device with no hub uses a new hub link
before the hub's first status, assumed a majority, and announced it. That outranks the camp's real route to the minority, whose relay drops
its uplink. Once the false route is withdrawn, the devices have no hub, dial one, and assume again.

The topology simulator had at most 0.5 ms of jitter. With 1 s, six camps of 30 lose all hubs and get seven back. Seeds that passed 100,000
statuses, of those that ran within 25 s:

| Change | Storms |
| --- | --- |
| None | 4 of 6 |
| Ignore a route if a linked node on it reports a worse group, against path exploration | 4 of 9 |
| At most one route change per link and 100 ms | 3 of 6 |
| Both | 3 of 8, and one with 60,000 |
| **Announce an assumed route as the worst minority's** | 0 of 12, at 5,000 to 6,000 statuses |

Path exploration, which the trace resembled, was the wrong guess: the first two changes add nothing to the last, and the rate limit
made some seeds twice as slow. The device still ranks its own assumed route as a majority's, so it keeps the round trip that the assumption saves.
The 300 devices then settled within 6 s, at 18 B/s, and reconnected in 7.1 s instead of 14 to 15 (one run, on a busier machine).

## Reconnection times of release 0.1.0

Measured over TCP for release 0.1.0, with `kumo cluster` on an overloaded 32-core machine (load average 80 to 280), one run each unless two figures are given:

| Event | Until the nodes are connected again, 21 nodes, `field` | 1,215 nodes, `lan` |
| --- | --- | --- |
| Relay killed | 1.4 s | 1.1 s |
| Relay paused | 4.6 s | 7.2 s |
| Hub paused | 8.7 s | 3.6 s |
| A camp in five groups is healed | 1.3 s | 0.3 s |
| Two devices of one camp and two of another are cut off together | 9.8 s | 29 s; over 90 s |
| All hubs are cut off | 10 s | 34 s |

## Left open

- `kumo cluster up` with 1,215 processes took 134 s and 370 s while other work kept the load average at 100 to 280. In a
  third run the emulator reached its connection limit within 10 s, and the hubs' mesh timed out behind the devices'
  dials. Dials now slow down while earlier ones are unanswered, most of all before a node is enrolled. The effect of
  that at this scale is not measured.
- Two pairs of devices from different camps, cut off among 1,215 addresses, took 29 s in one run and over 90 s in
  another. Nothing says where to look, and faster probing costs every camp bytes in a real outage. In the field such devices
  share a LAN, and an address that mDNS announces is now probed first: under 4 s in the simulator. Without mDNS it is unchanged.
- When an uplink returns, the first hub to answer wins, so camps are uneven (0 to 7 per hub) until they move to their
  preferred hubs five minutes later. Moving at once would interrupt the merge.
