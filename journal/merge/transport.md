# Transport: one multiplexed TLS connection with an end-to-end window

## Problem

Votes and fresh writes share a satellite uplink with megabytes of backlog. Bulk data must fill the link, and a control
message must not wait behind all of it. Failures are silent, and links drop in the middle of large messages.

## TCP, not QUIC

Uplinks have since moved to QUIC with our own controller: see [quic.md](quic.md).

A prototype sent 4 MiB between VMs at 2 Mbit/s, 600 ms and 1% loss (medians of three runs):

| Back end | Time | Bytes sent per payload byte |
| --- | --- | --- |
| TCP BBR | 22.6 s | 1.15 |
| TCP Cubic | 76.7 s | 1.05 |
| quinn BBR | 19.3 s | 2.13 |
| quinn Cubic | 62.2 s | 1.07 |

TCP also used a third of the CPU and a quarter of the memory per connection. Thirty TCP BBR flows on one such link had
a ping p99 of 43 to 50 s, which is one reason for a single relay per camp.

## One connection replaced two

The starting design had a control and a bulk connection. One connection with prioritized frames replaced them: it has
one handshake, one heartbeat and one failure to detect. Two connections do not avoid the queue in the network either. The
cost is that a lost packet also holds up control messages.

`TCP_NOTSENT_LOWAT` limits only the local buffer, and a proxy that terminates TCP (a satellite accelerator, our link
emulator) buffers far more. So bulk data has an end-to-end window, with pings as acknowledgments:
`highest recent rate × (2 × base round trip + return delay + 50 ms)`.

One-way latency of control messages during a bulk transfer, through a proxy with an unbounded queue
(`measure_control_latency_under_bulk_load`; two runs, the second with a load average above 200):

| Link | Transfer | Time (floor) | Control p50 | Control max |
| --- | --- | --- | --- | --- |
| 100 Mbit/s, 2 ms | 20 MiB | 1.70, 1.75 s (1.68) | 66, 133 ms | 122, 201 ms |
| 100 Mbit/s, 100 ms | 20 MiB | 2.14, 2.23 s (1.73) | 180, 217 ms | 209, 258 ms |
| 2 Mbit/s, 600 ms | 4 MiB | 18.2, 18.2 s (17.1) | 0.89, 0.98 s | under 1.5 s |
| 512 kbit/s, 600 ms | 2 MiB | 33.6, 33.5 s (33.1) | 0.93, about 1 s | under 1.5 s |
| 20 kbit/s, 2 s | 200 KiB | 84.8, 85.1 s (82.9) | 5, 3 s | 12 s |
| 20 kbit/s, 10 s | 200 KiB | 88.1, 88.2 s (86.9) | 16, 15 s | 19 s |

A control message thus pays about one extra round trip. With no window it would wait for the whole transfer. These runs
precede the allowance for loss below. The two-connection design was measured only in the prototype (ping round trip
p50 618 ms, p99 2.5 s, with 1% loss and no proxy), so it is probably faster at the median.

## The window's wrong guesses

`scripts/lossy-link.py` gives real TCP a link of 600 ms, 2 Mbit/s down, 512 kbit/s up and 1% loss. Three runs each:

| Window | 4 MiB down alone | 4 MiB down, during the upload | 2 MiB up, during the download |
| --- | --- | --- | --- |
| Twice the base round trip | 23.5, 24.6, 24.8 s | 32, 61, 65 s | 42, 44, 60 s |
| Plus the return delay | 21.5, 23.2, 24.0 s | 38, 43, 44 s | 43, 48, 49 s |
| Plus the allowance for loss (chosen) | 21.8, 22.0, 22.3 s | 37, 38, 44 s | 41, 45, 46 s |
| None: TCP alone | 21.1, 22.5, 22.6 s | 29, 44, 51 s | 39, 39, 41 s |

- The first window was tested in one direction only. In the truck merge, pongs wait behind the upload, the window took
  that for its own queue, and the snapshot came at 104 KB/s on a 250 KB/s link. Pongs now carry their ping's arrival
  time, which separates the directions: 150 KB/s in the same benchmark.
- After a loss, TCP delivers held data in a burst. Seeing one doubles the window for eight round trips.
- The download still takes twice its floor during an upload, as with TCP alone. The probable cause is that TCP's own
  acknowledgments queue behind the upload. Pacing the upload below the link's rate was not tried.
- While the other direction is saturated, the window grew by only 1.4 times per round trip, because the pong's wait counted
  against the rate: 1.65 MB took 11 s on a 250 KB/s link. Half of that wait is now ignored while the way there has no queue.
  Ignoring all of it would overestimate the rate twofold. The gain was computed, not measured alone.
- With a lifetime minimum as the base round trip, a path that becomes longer would keep the smallest window. Raising
  the base from unloaded samples fixes that, but it mistook the queue of a 20 kbit/s link for distance, so it stops at 1 s.

## Failure detection

- A node that only sends pinged its peer 750 ms after it last heard from it, which woke both. The ping now travels with the
  next data.
- A receiver that stops reading for backpressure cannot answer pings, and the sender closed the link. Such a receiver
  now sends a heartbeat every 750 ms.
- The timeout followed the slowest recent pong, so a stall could raise it to 62 s. A sample now counts up to twice the
  base round trip plus 2 s.
- An idle uplink carries 17 B/s of TCP payload; with three IP packets per heartbeat that is an estimated 70 B/s.

## Resuming messages

A partial bulk message is kept under its content hash, not its peer, because a relay often comes back at another hub.
At first the prefix was looked up when the sender skipped it, and another link could have completed and removed it by
then; honest nodes closed links over that. Each connection now pins what it offered.

A merge of 120,000 operations took 21 s on a steady field link, 25 s with 5 s on and 2 s off, and 278 s with 4 s on and
8 s off. In the last case every cycle pays for a new connection. It did not finish in 300 s before a relay used a hub's
link without waiting for its first status (one round trip less; snapshots arrived in the same build, so the gain is not
isolated). Keeping a silent connection open past its timeout would help in the emulator, but real TCP backs off its
retransmissions, so it was not built.

## A window for the next connection

In one merge on 63 machines the truck lost its hub, and then downloaded at 80 kB/s on a link of 250. The kernel's counters in a small reproduction (5 hubs,
600 ms, 1% loss, the truck's hub paused) showed TCP with room to spare, and our own window as the limit: 238 kB in a connection's first 9 s.
The window starts at 32 KiB and doubles per round trip, and pongs wait behind the upload, which makes a round trip about 2 s. A failover pays that twice.
The original run kept no such counters, so this is its probable cause. The same slow start held a link that works for 4 s at a time to 90 kB per connection.

| Option | Result |
| --- | --- |
| A larger initial window | Not built: 128 KiB is 52 s of queue at 20 kbit/s. |
| The rate from the arrival times of the first window's pings | Not built: the second window still starts only after 3.7 s. |
| **The receiver tells the next hub what its last uplink delivered** | The snapshot's remaining 2.1 to 2.3 MB took 10 s after the failover, instead of 17 (one run each). |

The hint is dropped after 60 s, or if the round trip has doubled, since a fallback link may be a hundred times slower. The first connection has none.
The merge of that reproduction was no faster (58 and 62 s), because its upload and a failover of 11 to 15 s set the time.

## Dialing before the timeout

That failover is mostly the timeout, which reaches 11.6 s on a busy uplink. Capping it at 8 s was written and dropped: it would also end connections that
survive an outage today. A relay now dials the other hubs once its own is overdue by 1 s plus a round trip, and keeps whichever link answers first.
A false alarm costs a few handshakes. With the leader killed silently, write to confirmed had a p99 of 2.0 and 5.0 s on idle machines, and 1.9, 7.1
and 8.1 s on a loaded one, against 2.1 and 9.3 s in earlier runs. The high figures are camps that lost their hub. So the gain is between 1 and 4 s, and
these runs do not settle it.

## Invitations

Stored invitations would come back to life with a restored disk. A token instead carries its terms with an authenticator,
and counts the keys that have had its name, so the confirmed membership makes it single-use. The cost is that there is no
list of open tokens to revoke from.
