# Choosing uplinks by measurement

A model ran these measurements on 3 cores of a busy machine, once each unless stated, so times are upper bounds.

## The problem

Release 0.4.0 chose a site's relay by key, its hub by name and its transport by the faster handshake. No rate counted.

| Case | 0.4.0 | Now | Limit |
| --- | --- | --- | --- |
| 240,000 operations, uplinks of 512 and 10,000 kbit/s with no delay, s | 23.5 | 3.8; 4.0 in an unoptimized build at a load of 365 | 1.4 |
| The same with 50 and 10,000 | 218 | 5.7 in that build | 1.4 |
| The same with three of 512 | 23.5 | 8.6 | 7.8 |
| 1.5 MB from a laptop with 8 Mbit/s, beside a relay with 20 kbit/s, s | Over 120 | 2 | 1.5 |
| 1.5 MB where UDP gets 32 of 512 kbit/s, s | Over 120 | 47 | 26 |
| 600 kB for the camps of a hub with 64 kbit/s, s | 173 | Under 40; the hub noticed after about 7 | 1 |
| Bytes of one uplink that three devices share, for one upload | 2,035,996 | 2,040,839 | |

## Options for measuring

Only the chosen ones were built. The other figures are computed.

| Option | Cost and result |
| --- | --- |
| Every device measures its uplink with padding | A handshake and one window are 35 kB, so 1 MB for a truck of 30 behind one terminal. |
| A train of six full packets from each device | 200 kB for that truck, which is 13% of its upload. |
| Compare the interface of the default route | Free, but blind to two routers on one LAN. |
| **Compare the round trips of 25-byte probes while the relay's uplink has a queue** | 0.5 kB for each device. A hub's stateless reset answers them. It only finds candidates. |
| **Measure a candidate with real data** | One handshake. The same mechanism adds the uplinks' rates, and tests TCP beside QUIC. |
| A camp tries another hub with padding | Every slow camp would pay to learn that its own link is the cause. A busy hub looks slow too. |
| **A hub measures itself** | Nothing on a camp's link. Only the hub's own uplink delays its pings to all other hubs. |

A starved link emulator once made all 15 hubs report a slow uplink, and each relay tried them in turn. A delay now counts only beyond twice that of the opposite direction,
and a relay waits five minutes at its second slow hub.

**A longer path looked like a queue.** When a benchmark began to delay the links between busy hubs, the idle direction's base delay followed the change, and the busy one's did not. Two clusters of five hubs
reported a slow uplink eight times within 35 s, and their camps moved. Both bases now move together, and a sample without its opposite delay does not count. The same two runs then had no report.

## Dividing bytes instead of logs

Dividing the logs among uplinks would split the coded stream's model, and deliver entries before their dependencies. Downloads would need
a second design. The transport therefore cuts the bulk channel's frames into segments, even in the middle of a message, and replication is unchanged.
The price is head-of-line blocking: every segment waits for the bytes that the relay's connection had already taken.

- With 512 and 10,000 kbit/s, the first version took 3.8 s, and 13.3 s with 50 and 10,000. A TCP link with a round trip under 10 ms had a LAN's window of 512 KiB, and
  had taken 244 kB before the subflow opened. Such an uplink now gets that window only once it has delivered 2 MB/s. The goal of 3 s is missed so far: the relay's uplink still carries 190 to 275 kB, and no run had idle cores.
- With `kumo bench merge --uplink kbit=512,rtt_ms=4 --extra-uplinks 1 --extra-uplink kbit=10000` and 240,000 operations, at a load of 300, the merge took 3.6 s where the relay had the slow
  uplink, and 2.1 s where it had the fast one. The subflow opened 0.85 s after the link, since saturation must last for 0.45 s before the probes. The change of relay followed, with a new stream.
- After misleading probes, the first planner tried the next four devices, and the next. It now waits five minutes.
- In one of two downloads, a round missed one of two equal uplinks. The rate controller empties its queue once per period, which is the likely cause. A small site repeats the round once.

The simulator replaces the transport, so it runs no subflows. A seeded property test covers the sender and the receiver, with subflows that stall and end.

## One send budget for a hub

The table has the longest wait of a control message in a hub's queue, in ms, in `kumo-sim --overload`. The limit is 187. Seeds 7 and 18 have 8 Mbit/s hubs, and 18 pauses a majority.

| Design | Seed 7 | Seed 12 | Seed 18 |
| --- | --- | --- | --- |
| A window for each connection | 848 | 97 | 1,371 |
| A pacer at 0.75 to 1.4 times the measured rate, by the last queue | 525 | 33 | 371 |
| A computed queue of at most 70 ms, which pongs only shorten | 161 | 31 | 91 |
| The same, with rates from spans down to 15 ms | 325 | 73 | 368 |
| **The same, with 12 ms added to each span** (on a later base, where no budget gives 1,083, 139 and 908) | 164 | 58 | 463 |

The pacer acted on a queue that was a round trip old, and did not count control messages. Short spans let the rate grow in three round trips instead of eight, but a least delay that
includes a queue then overstates it. That caused the 463 ms after the pause. A link now ignores its pings until one was sent into an empty queue. These seeds were not run again after that.

The budget has a cost. With real processes, 5 hubs of 30 Mbit/s and 300,000 operations, hubs merged after 2.8 and 3.1 s against 2.7 and 2.9, and TCP camps after 3.3 and 3.4 s against 2.8 and 3.0.
On 3 overloaded cores the camps took 16.9 s against 12.8. Seed 7 confirmed everything after 17.8 s against 14.1 on the later base, and after 12.0 against 12.1 on the earlier one.
QUIC links are not in the budget, since their controller keeps its own queue short.

## Thin links

At 10 kbit/s, the first window of 32 KiB is 26 s. With a first window of 4 KiB and a floor of 2 KiB, a recall behind a download takes 6.0 s on TCP instead of 25, and 3.3 s on QUIC
instead of 7 to 8. QUIC recognizes such a link by the round trips of its handshake's full packets. The limit of two round trips, 2.2 s, is missed: one packet takes 1 s.

On a link that is up for 30 s in 90, release 0.4.0 opened 29 uplinks in 8 contacts, from four devices.

| Change | Result with 5 hubs |
| --- | --- |
| The queue counts in the overdue time, and other handshakes wait | 11 uplinks in 4 contacts, from three devices. The link was recorded as thin only after the hub's first status, which the other handshakes delayed. |
| It is recorded at once, and dials in flight restart | One relay, and 9 uplinks in 6 contacts. QUIC's repeated first packet, the probe of the packet size and TCP's handshake overflow a queue of one packet. |
| TCP only | One relay, one hub and one uplink in each of the 5 later contacts. |
| One handshake at a time, and no later change to QUIC | With 15 hubs, at a load of 150 to 750: one relay, and 11 uplinks to 3 hubs in 8 contacts. Six contacts had one uplink. |

That run confirmed 2,858 of 10,000 operations, against none in 0.4.0, which is about 6% of the contacts' capacity. Why it is so little was not traced. In an earlier run's log, a new link's first
coded batches had 12 to 14 kB, which is 11 s each. The first contact after a start loses 14 s or all of its time, probably because repeated first packets of QUIC need twice the link's rate.

## The camps of lost hubs

With 150 listed camps and 7 of 15 hubs lost, an even spread is 19 camps. In 2,000 computed draws, the busiest hub gets 23.2 on average with fallbacks by hash, and 21.9 with
distinct first fallbacks, which is chosen. Fixed strides for the later fallbacks gave 25. An even spread needs hubs to report their load, and a second handshake for each camp that moves. That is not built.

## Refused nodes

A device before its enrolment used 7.7 kB/s. A backoff for each address would still grow with the number of hubs, so all refusing addresses share one schedule. In its second
minute such a device now uses 204 bytes per second, one of another database 116, and a removed one 321. Dials that nobody answers do not back off, since that would delay every return.
