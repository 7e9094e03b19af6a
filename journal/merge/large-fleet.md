# Hubs with ten times the fleet

**Problem.** No hub had run with 100 camps, 12,000 gossiped addresses and 280 writes a second at once. The one earlier run with 12,000
devices had 400 camps, unshaped links and 28 writes a second.

## The benchmark

| Option | Verdict |
| --- | --- |
| A process per device | Not built. 12,000 take about 380 GB. |
| A replica per camp in one process | Not built. 1,500 views would apply 360 million entries in a merge, and hide the hubs' cost. |
| Bundles that a real relay imports, as in `bench tail writers` | Loads no hub with connections. |
| **A real transport per camp, and one verifier for all** | Chosen. The process peaks at 4.7 GB. |

**Wrong guess:** that half of the light camps ended on TCP because busy hubs validate addresses, which costs QUIC a round trip. Two runs
had 147 and 151 of 300 on QUIC, which was too regular for that. Each dial left several UDP flows in the emulator for two minutes, and those
used up its limit.

## What grew faster than the data

These runs used the `fast` profile on a machine with a load of 70 to 230, once each, so only shares of CPU samples are given.

| Cost | Evidence | Change |
| --- | --- | --- |
| Gossip visited every address for every link, on the task that passes all messages | With 1,500 camps, the hubs lost their quorum while the camps connected, and had none after 200 s. | Indexes by change and by site, and a running digest. All camps then connected, and the merge finished. |
| Each topology update scanned every address | `list_hubs` and the dialer had 5% of the network threads in that run, and under 1% afterwards. | An index of the addresses that are dialed without probing |
| Each changed address rewrote the address file, which has 1.5 MB | By reading: a new device learns 32 addresses every 10 s, and so wrote 280 MB. | Other sites' addresses wait for up to 3 minutes. |
| Parity, one table lookup per byte and row | 8.9% of a hub's network threads | A vectorized product: 2.8% |
| Each event ran a pass over all links | Passes took 65% of a hub's core thread. | From 32 links on, events are gathered for up to 15 ms. The thread took 3.9 s instead of 4.8 s, but the second merge was shorter, so the gain is unproven. |
| A history header was read for each lagging subscriber in each pass | 17% of a hub's core thread | It is read only for a truck. Not measured again. |

The first two changes were not measured apart.

## What remains

With all 1,500 camps, the benchmark and its hubs got 3 to 5 cores of that machine, and the merge took 104 s. That times the machine.
Three hubs with 300 camps and 280 writes a second have the same load per hub. With a load of 73 to 94, that merge took 27.2 s, and a write
2.8 s at p99, against 1.6 s before the merge. A third of the camps were still on TCP, which has no parity.

On an idle machine, with only the first three changes, the full size met both goals at the median, and missed the p99 with a leader's power
loss. The merges took 30.1 and 30.6 s, with a p99 of 2.3 and 6.3 s, but 1,084 camps ran on TCP. [With all on QUIC](../releases/performance-0.3.0.md#misses-without-a-profile), both were worse.

- Confirmation paused for only 1.3 to 1.5 s after that failure. But the failed hub has 7% of the camps, which took 10 to 11 s for their next write,
  and 12 to 17 s to catch up. By reading, such a camp misses the start of its new hub's coded stream, and gets packs that take over half of its downlink.
  Its receipts wait behind all of them. That was not traced. With every camp on QUIC, 5 hubs and 250 camps, those times were 7 and 8 s, in one
  run at a load of 100. Detection, a handshake and one confirmation alone exceed 2.5 s, so the goal needs a second open uplink.
- A hub used 0.5 cores in the run with three hubs: network threads 0.18, the core thread 0.12 and the codec 0.08. Sending packets is the largest item.
- A camp downloaded 2.9 MB, so a hub with 100 camps sent 85 Mbit/s. The emulator does not limit that. A hub with a link of 100 Mbit/s has
  little left for the camps of a failed one.
- The leader sizes a backlog's checkpoint to fill a downlink for 0.2 s, and does not count the 56 new writes beside it. A full link gets no
  parity. Counting them is the next thing to try for the p99.
- Each event of the topology still evaluates every link, and each new address crosses every link between hubs.
