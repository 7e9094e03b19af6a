# Last contacts and merge progress

An operator could not see who is out of contact, or how far a merge is. Heartbeats already take about 75 of an idle uplink's 100 B/s, so the
feature had to cost nothing while idle.

## Options

| Option | Verdict |
| --- | --- |
| Each device sends a signed report every 30 s | Not built. About 130 bytes for each of 8 devices is 35 B/s, above the budget, and its timestamps would depend on device clocks. |
| A hub asks the others when an operator asks | Not built. It costs nothing while idle, but a dead hub takes its devices' last contacts with it, and the answer waits for the slowest link. |
| Last contact from the timestamps of entries | Not built. A device that writes nothing would look lost. |
| Changes only; an open link means that its reported members are still there | Chosen. The price is that reports are unsigned, so nothing but the display may read them. |

Unconfirmed work is reported as the ends of logs, not as a count. A hub subtracts its own confirmed lengths, so the figure falls without further
messages and stays right when another device delivers the entries.

The truck cannot measure its upload by confirmations, which reach it only after its download. So the hub measures the upload and the relay the
download, and each tells the other. A relay's first report waits 2 s, so that it follows the first batches.

Hubs exchange ages. The only gap in a monotonic clock is a hub's own downtime. Letting another hub's age replace a restored one would lose a
later contact that only the restarted hub saw. Each hub therefore stores the origins of the others' monotonic clocks, and any that kept running gives it the exact downtime.

## Measurements

Debug builds on a loaded machine, `--links field`, one run each. Bytes are socket payload in both directions, without IP, TCP or UDP headers.

| Measure | Result |
| --- | --- |
| Idle relay with an uplink and three devices, all links, 120 s | 148.2 and 148.8 B/s; 147.5 and 147.5 before the feature |
| Idle uplink alone, 15 hubs and 45 devices, 60 s | 18 B/s on all 15 measured. In another run, 8 had 56 to 67 B/s: the size of one probe's handshake, but connections were not counted in it. |
| Samples in fleet functions on those idle hubs (`perf`, self time) | 31 of about 20,000 |
| Additional syncs of an idle hub | 1 per minute |
| Upload of 60,000 entries that ended 16 to 19 s after the heal: the hub's predicted end at 4, 6, 8, 10, 12 and 14 s | 61, 39, 31, 26, 23 and 19 s |

1,200 running devices were not measured. An idle update visits each link once and no member record.

## What remains inexact

- The first estimates are too long, because a coded stream starts with small batches. Devices show the hub's figure about 2 s late.
- A snapshot of 5 chunks first predicted 1 s for 9 s of download: 3 chunks came from the local view and counted as progress. The rate now starts at the first
  stored chunk.
- A plain upload of one 10,000-entry run advances in one step.
