# The benchmark harness

## Problem

The truck merge must be timed on 1,215 real processes on one machine, with silent partitions and slow
shared uplinks, without root, and with every answer checked. The harness must not flatter the system or
use much of the CPU that it measures.

## Link emulation

| Option | Result |
| --- | --- |
| Network namespaces with `tc` and nftables | Needs root. This kernel has no `netem`, so no delay. |
| A packet forwarder on TUN devices | Would give real loss and congestion control. Needs root, and a read and a write per packet. Not built. |
| Faults inside the node | Would test a different code path from the one that users run. Rejected. |
| **A TCP proxy, one loopback IP address per node** | No root. Hides delay from congestion control, so loss and slow start need real machines. |

Each direction of an uplink is a virtual clock. A connection reserves one packet (or 4 ms of data on a
fast link), and reserves the next when the first is within 20 ms of its end. That gives round-robin
sharing with no scheduler, and late timers do not leave the link idle. Two saturating connections with
`TCP_NOTSENT_LOWAT` of 4 KiB, one run each:

| Link | Rate of each connection, kbit/s | One-way latency under load, ms |
| --- | --- | --- |
| 512 kbit/s, 600 ms | 256, 259 | 660, 982 |
| 2 Mbit/s, 600 ms | 1,002, 1,004 | 782, 678 |
| 100 Mbit/s, 100 ms | 50,140, 49,872 | 381, 374 |

The last row was a mistake: a socket buffer of 100 ms is 1 MiB at that rate, Linux doubles it, and each
connection drains at half the rate. The buffer is now capped at 64 KiB.

A stalled connection continues the moment a partition heals. A short setup would therefore let the truck
skip its handshakes, so the benchmark closes the truck's connections when it leaves.

## Children that die with the launcher

`PR_SET_PDEATHSIG` must be set in the child. A `pre_exec` hook needs `unsafe` and makes the standard
library use `fork`, which copies the page tables of a launcher that is also the emulator. The launcher
instead spawns `kumo cluster exec-node`, which sets the signal and calls `exec`. The signal follows the
spawning thread, not the process, so one long-lived thread spawns all children.

## Observation

The length at which the merge is complete is unknown beforehand, because the fleet keeps writing. The
driver follows the checkpoints at three hubs until the truck's logs are complete. A device can apply that
checkpoint before any hub's view has, so each peer is long-polled from a lower bound, and its responses
are judged once the target is known.

## Verification

Keeping 10 million operations as JSON would take over 1 GB. The driver keeps an 8-byte fingerprint per
receipt, indexed by log and entry index, and clears it when history shows the entry. Pages are fetched
from all hubs and parsed in parallel; only the replay is sequential.

## Startup at 1,215 processes

Devices that start together all act as their site's relay at first, and link to each other.

| Start order | Result, under a load average of 100 to 350 from other work |
| --- | --- |
| All 1,170 at once | Exceeded the launcher's 20,000 file descriptors. |
| The same, with a connection limit in the emulator | Stayed at the limit (about 16,000 descriptors), and had not converged after 150 s. |
| 120 at a time, in name order (`bench merge`) | Converged; at most 6,800 descriptors in the whole run. |
| **One device per site at a time (`cluster up`)** | Up after 24 s, with at most 5,200 descriptors; 6,000 while the hubs were cut off. |

## Separate machines

The benchmark may use only the nodes' HTTP API, so it cannot partition another host. It therefore runs the
truck itself, behind its own emulator, and real delay and loss apply between that machine and the hubs.

- **Wrong guess:** a device that listens on loopback cannot dial another host. The transport binds its
  source address only when that can work, so the truck learned the hubs' addresses and was never cut off.
  A check that no hub has the backlog before the heal caught it, and `configured_peers_only` fixed it.
- The launcher wrote each node's API token without fsync. Four minutes later, a power loss left the file
  empty and the hub could not start.
- The truck's snapshot took 71 s for a floor of 22 s. The emulator then got `loss_percent`, which delays a
  lost packet and all behind it by a round trip. With 57 processes and a silent leader failure, one run
  each, the merge took 53.8 s without loss and 47.3 s with 1%: the model's effect is below the variation
  between runs, so it does not replace real TCP for this question.

- **Wrong guess:** delay can be added to the links of a running cluster. The first such run took 71 s, with the slowest camps 25 s
  behind the median. Some of their TCP connections still had the pacing rate of the setup, 1.4 to 2 Gbit/s, and 2,000 to 4,000
  retransmissions. With the connections closed once after the change, the merge took 48 s and the camps were within 3 s.
- The truck could dial the camps with no delay, and so began its upload a second too early. It now knows only the hubs.

## A backlog of four days

The truck wrote its backlog in 25 s, which gave timestamps milliseconds apart and 0.76 heads per entry: 7.3 bytes per operation.

| Option | Result |
| --- | --- |
| Write one entry at a time per sync group, and wait until all have it | Exact, but 96,000 steps of several milliseconds. Not built. |
| Sign the entries in the benchmark and import them | Exact and fast, but no device would have written them. Not built. |
| **Set the device's clock before each write, and limit the rate** | Real timestamps, and 1.2 to 1.7 heads where the field would have about 1.6. 9 bytes per operation on `lan`, 11 on `field`. The setup takes 57 s or more. |

The small configuration also started before the setup's rows were flushed, because half a second without CPU use counted as idle,
and a device syncs its history up to 5 s later. Idle now means 7 s.

## Other observations

- On a truck link of 20 kbit/s and 2 s, 2,000 operations merged in 67.6 s. Most of the 152 KB that the
  truck downloaded (60.8 s) were the 1,893 checkpoints of the fleet's own 28 writes per second.
- `bench throughput` gave 85,000 operations per second on 15 hubs, at 5.0 µs of CPU per operation and hub,
  under a load average above 100. At that cost, 23 nodes on 32 idle cores cannot exceed about 300,000.

## Crews that write in turn

Concurrent writers give heads that no field device produces, and their number depended on the machine's speed.

| Option | Result |
| --- | --- |
| Real nodes in turn, each waiting until it shows the previous write | About 33 writes a second per group, because a LAN gathers pushes for 100 ms. A group of 12 would take 48 minutes. |
| A setting that turns the gathering off | Not built: 0.1.0 would not have it, so old and new could not get the same backlog. |
| The benchmark prepares, applies and signs each entry with production code, and the devices import them | 28 to 40 s for 240,000 entries, with 1.69 heads each. Chosen. |

The chosen way bypasses the HTTP write path, so `--backlog-rate` keeps concurrent writers. At full size on `bb98f59` they uploaded 7.06 bytes per
operation against 6.72. No test compares the benchmark's heads with those of real nodes; both call `TailSnapshot::compute_heads`.

The rich generator was written before the codecs and not changed afterwards. 0.1.0 uploads 19.1 bytes per operation of it and downloads 21.7 MB.
It probably flatters the codecs: devices repeat a few items, and real text in place of its words costs 1 byte more per operation.

The first full-size run failed the new check of the logs: 30 truck devices of 0.1.0 had filled an 8 GiB disk.
