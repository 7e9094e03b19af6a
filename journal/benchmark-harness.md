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
