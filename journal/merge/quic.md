# QUIC for uplinks, with a controller that the receiver informs

## Problem

With both directions busy on a 600 ms link that loses 1%, TCP BBR needs twice the download's floor. It needs kernel support, and stalls on a
link that drops. An earlier prototype showed that noq wins only with a custom controller, and that its own lost to Cubic on crowded and very slow links.

## Design

- **The receiver measures.** A probe datagram is answered with the receiver's clock and byte count. That gives the one-way queue and the delivery
  rate, free of the other direction's queue. The first 32 KiB leave as a train, whose spread gives the link's rate after one round trip (four at 100 Mbit/s).
- **noq's own window never binds**, because noq holds back acknowledgments while it does. Our window applies to writes.
- **Two streams and a barrier.** The replica relies on a bulk message never overtaking a status or control message. A stream per message would break
  the control lane's order, so short control data is repeated in a datagram instead.
- **The dial is a race**, which TCP wins on a LAN. Only two QUIC handshakes run at once: each packet has 1,200 bytes, and a relay dials up to 16 hubs.
- **Only a transfer waits out an outage**, for 12 s more. While a link is up the site assumes a route, so a longer wait delays the search for other camps.

## Results

Simulated packets and virtual time (`measure_transfers`), four seeds, 1.8 MB up and 5 MB down unless stated. The controller was tuned on these.
Floors include headers. The last two columns are from the prototype's report, on another emulator, and include the handshake.

| Link | Floor | Seconds | IP bytes per byte | Prototype | Best TCP |
| --- | --- | --- | --- | --- | --- |
| Field: up | 29.4 | 30.4 to 30.8 | 1.07 | 31.5 | 35.2 |
| Field: down | 21.0 | 22.8 to 23.1 | | 24.8 | 28.2 |
| 4 s up, 8 s down | 85 | 97 to 98 | 1.30 | 110 | 266 |
| 50 ms queue | 29 | 31.6 to 32.9 | 1.18 | 32 | 40 |
| A quarter of the rate for 20 s | 44 | 47.5 to 48.2 | 1.15 | 52 | 61 |
| 20 kbit/s, 150 kB each way | 63 | 67 to 70 | 1.28 | 89 | 77 |
| 30 connections, 0.5 MB each | 62 | 65 to 67 | 1.22 | 80 | 68 |
| 15% loss | 35 | 40 to 43 | 1.25 | | |
| 100 Mbit/s, 600 ms, 60 MB down | 5.0 | 10.1 to 11.3 | 1.07 | | |
| 100 Mbit/s, 40 ms, 11 MB down | 0.9 | 1.0 to 1.1 | 1.07 | | |

Real packets (`scripts/lossy-link.py`), 4 MiB down, three runs, on a loaded machine. All figures from here on precede the pacing credit described below.

| Case | QUIC | TCP BBR |
| --- | --- | --- |
| Alone | 18.7 to 19.3 s | 21.5 to 22.8 s |
| During an upload of 2 MiB | 19.2 to 19.5 s | 35.3 to 36.6 s |
| That upload | 35.3 to 35.9 s | 43.2 to 45.7 s |
| Beside a Cubic download (74 kB/s alone), and its rate | 24 to 32 s; 64 to 94 kB/s | 26 to 27 s; 41 to 60 kB/s |
| The same with no loss (236 kB/s alone) | **70 to 73 s**; 171 to 189 kB/s | 35 to 38 s; 160 to 176 kB/s |

The whole merge, 160,000 operations and 19 nodes, with 1% loss unless stated. One run each, at a load average of 100 to 240:

| Link | QUIC | TCP |
| --- | --- | --- |
| Field, `--packets` | 24.8 s | 40.6 s |
| Not tuned to: 1.1 s, 300 and 900 kbit/s, 3% loss, 300 ms queue, `--packets` | 38.1 s | 54.4 s |
| 4 s up, 8 s down, `--packets` (floor 48.5 s) | 72.6 s | not run |
| Field, through the TCP proxy, which has no congestion control | **19.2 s** | 18.2 s |

An idle link costs 74 B/s in the simulation. In a local cluster with 1% loss, 150 writes were confirmed in 0.87 s at the median and 1.52 s at worst.
A write just after its hub was paused or killed took 4.4 to 7.4 s: QUIC gets no reset from a killed process. The margin for an unacknowledged message
was then cut by 0.75 s, and that was not measured again.

## What failed, and what each fix gained

| Fault | Fix | Gain |
| --- | --- | --- |
| Pacing at the last measured rate oscillated: each correction came back as a lower rate. | The estimate falls slowly unless there is a queue, and the queue is filtered. | Download 24–27 to 22–24 s; with jitter 37–60 to 23–25 s |
| A delay-based flow got 7% beside Cubic. | A loss-based floor that grows 15% per round, up to 45% of the peak rate | 18 to about 60 kB/s. Still half of BBR's share. |
| noq's pacer keeps 10 ms of credit, so a late process falls behind. Scaling the rate by the shortfall was not enough. | 100 ms of credit on top of it | A process that runs a quarter of the time: 67 and 113 s to 31 and 37 s |
| After an outage, nothing was sent until the first acknowledgment. | The peer's first datagram opens the window. | 108 to 98 s |
| A lifetime minimum of the round trip | It expires. | 30 connections: 1.45 to 1.22 IP bytes per byte |
| noq closes a stream with 1,024 gaps, which overshoot caused at 100 Mbit/s. | Limits on the startup window and on the excess per round | Not seen since. Heavy loss at that rate can still cause a reconnect. |
| A lost pong held up the copies behind it. | Copies start with the preceding pongs. | p99 at 3% loss: up to 0.73 s, then 0.37 s |
| Copies could take 3% of a busy uplink. | 0.4% during a transfer | A cost: p99 in a transfer at 3% loss rose from 0.75 to 1.19 s |
| Both ends sent heartbeats, out of phase. | An acknowledgment postpones the heartbeat. | 111 to 74 B/s |
| A link dialed before it was shaped stayed on TCP. | One more QUIC dial, which replaces the link | It pauses the link for about two round trips. Behind the proxy that raised p99 from 1.5 to 2.1 s for nothing, so it is skipped there. |

Not built: moving a live link from TCP to QUIC with no pause. The copies have since become [parity](parity.md).

## A test that failed once

`messages_of_every_size_cross_a_quic_link` failed once under load. The first guess was the reset key that all client endpoints shared, but 40 runs with it
passed, and so did 36 on one overloaded core. A hub on port 0 took a free TCP port whose UDP port could be in use. With 7,000 UDP sockets open, 10 of 40 runs
of a test with the same setup hung, and none once the listener required both ports. The original failure kept no message, so this is its probable cause.

A reading of noq's source found one mismatch: our socket wrapper did not forward `may_fragment`, which silently disables MTU discovery.

## The dial behind a proxy

A proxy that answers SYNs, as the link emulator and satellite accelerators do, made the dial start QUIC during the outage. Its retransmissions had backed off
by the heal, so TCP won and stayed. The benchmark's truck therefore ran on TCP in both local runs that were checked, which probably explains why the headline's download had slowed
from 23 to 29 s. Such a dial now sends UDP probes of 25 bytes, which the hub answers with a stateless reset.

At 20 kbit/s TCP also won, because QUIC's handshake has more bytes, and the later change to QUIC restarted the upload: 100 to 104 s, against 82 to 94 on TCP alone.
TCP now waits two more round trips: 80 to 87 s.

The first upload byte arrives 1.6 s after the heal: 0.2 until the next SYN, 0.6 for its answer, 0.6 for QUIC and 0.3 on the way. Repeating QUIC's first packet every second
would save about 0.3 s by calculation, for 1.2 kB/s throughout an outage. 0-RTT would save 0.6 s, and needs tickets that last days. Neither was built.

## The share beside Cubic

Larger packets shifted the timing of a test, which showed that its share had been luck. kB/s of 250 with no loss, by the seconds that a Cubic download starts earlier:

| Controller | 0 | 2 | 5 | 8 | 11 | 15 | 19 | 24 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,200-byte packets | 61 | 29 | 36 | 34 | 49 | 84 | 47 | 94 |
| 1,452-byte packets | 62 | 26 | 12 | 31 | 33 | 23 | 32 | 60 |
| The window falls by the loss, not by three times that | 82 | 44 | 13 | 42 | 49 | 26 | 34 | 64 |
| The peak rate grows until an empty queue has been seen | 62 | 28 | 19 | 38 | 36 | 34 | 51 | 81 |
| **Both** | 82 | 76 | 24 | 89 | 79 | 81 | 101 | 131 |

All rows have a fix for the first column, which was 19: a burst between the first two packets of the train ended startup at a fifth of the link's rate.
Requiring a longer train gave only 39, and cost 1 s behind a 50 ms queue. The second half of the train now corrects the estimate.

## A path that becomes longer

After the round trip grew from 2 to 600 ms, the old base delay showed a queue for two more periods, and a download of 2 MB took 14.1 s in the simulation. It is now
discarded when the smallest round trip rises fourfold: 9.9 s, with a floor of 8.7.
