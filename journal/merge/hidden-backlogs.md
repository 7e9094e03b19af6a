# A node does not show the backlog that it relays

## Problem

A write follows everything that its node has shown (P3). A relay showed each backlog that it forwarded, so with a truck parked in a camp on 2G, its next write
[waited 204 s](hard-cases-0.4.0.md), and another camp's later claim won. If the uplink was down for 20 s at the arrival, every device of the camp copied the backlog, and waited 206 s.
A device that lacked the backlog still waited 19 s, behind the queued batches.

Hubs had a related cost. Their views deferred new entries by timers: for 1 s, or for up to 25 s while an eighth of the tail was confirmed every 2 s. A pause of the majority for 4 s ended
that wait, and each hub then applied its tail again after every checkpoint.

## What is hidden

| Option | Result |
| --- | --- |
| Forward a backlog without storing it in the graph | Not built. It needs a second store, and an outage must still be able to show the backlog. |
| Restrict the target on the core thread | Not built. It costs a pass over all logs for each burst of inputs, on a hub's busiest thread. Only the view's worker knows what is published. |
| **The worker extends what it has shown by new checkpoints, own entries and fresh writes** | Chosen. What was shown stays by construction, and a write's heads already come from the published view. It replaced both timers. |

The result is always a state that the graph could have had, had fewer entries arrived. Whenever that is in doubt, the worker shows everything: after a restart, with staged own writes,
after a fork, and when an own entry depends on a hidden one. Hiding therefore decides no safety property, and needs no durable record.

A threshold per round would leak a backlog of many short logs, 1,024 entries at a time. A log that was hidden once therefore stays hidden until that part of it is confirmed.
Staged entries count towards the size, since a backlog's first batch may hold only a few. So do bytes: 200 photographs are a backlog.

**Wrong guess:** that a checkpoint soon follows the upload. With a budget, or behind a long download, it takes hours. A tablet's import then hid all its later writes from
its neighbors, and one of them issued the same pallet. The relay now reports the lengths that it has uploaded, and only the rest counts as a backlog.
A plain flag would not do, since the next backlog reaches the view before the flag could change.

**Wrong guess:** that any large batch may be hidden. A tablet saved 20 photographs on a thin link and then a recall, and its neighbor issued that lot. A device now hides only
entries that are older than their link or than 15 s. Since that trusts two clocks, it also searches hidden entries for urgent operations, and shows everything if it finds one.
It also does so while a write waits for shares, since a returning holder's grants follow its backlog. Treating offers as urgent failed in most runs, because
the holder could have granted its share before the demand. Treating every grant as urgent would show most trucks' backlogs.

## What counts as an outage

| Option | Result |
| --- | --- |
| Show everything as soon as the quorum is lost | A change of relay or a gap of 20 s would expose the backlog. |
| Hide for the first 30 s of every loss | Not built. A neighbor's import in an ordinary outage would appear 30 s late, for no gain. |
| Do not request a backlog during those 30 s | Not built. A relay that already has the backlog needs the delay in its view anyway. |
| **Hide for 30 s, but only if the backlog is older than the loss, and no hub has anchored** | Chosen. It compares timestamps, so a wrong clock costs those 30 s or the gain, and nothing else. |

A hub uses the delay of [its anchors](overload.md), limited to the same 30 s.

## Fresh writes first

| Option | Result |
| --- | --- |
| Fresh writes first within the next batch, as before | They wait behind 48 KiB and one batch: 19 s at 50 kbit/s. |
| A new message type | Not needed. Release 0.4.0 accepts a plain `Batch` on the control lane too. |
| **A plain `Batch` on the control lane, within half of the link's rate** | Chosen. The budget keeps heartbeats moving, and what exceeds it takes the bulk lane. |

A write waits until the previous batch of its own log has left the bulk queue, since the hub would discard a run after a gap.

**Wrong guess:** that only a link known to be slow needs this. A link with a short round trip counts as fast until its first batch has drained, which took minutes in the simulator.

## Result

One hub, a camp of four devices on 50 kbit/s up and 250 down, and a truck with 240,000 operations. Each figure is one run of real processes, beside other builds.

| Seconds until a camp's claim is confirmed | 0.4.0 | Now |
| --- | --- | --- |
| The relay | 204 | 1.0 |
| Another device | 19 | 1.0 to 1.1 |
| Any device, after a gap of 20 s at the arrival | 206 | 1.8 |

In `returning_camps_overload_hubs --pause`, the worst hub applied each entry 1.001 times, against 1.2 to 1.8 with the timers.

The truck's own claim still follows its backlog. So does that of a device which restarts while it holds the backlog.

## A crash in the daily check

One of three runs of 08644ae8 ended with a panic of a device's view thread. A local write is held in the view's target before the graph stores it, so its log looked confirmed,
and `add_entries` removed that log before it added the entry. No test had combined a hidden backlog with such a write. The order's random histories now do, and showed the same panic.
