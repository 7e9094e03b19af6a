# One view scheduler

## Problem

Three schedulers (credits for reorders, deferral of new entries, batching of checkpoints) guessed from three flags and from pauses
between arrivals. They kept a bound of 3 applies per entry by leaving views stale for up to 180 s. A device that uploaded a backlog showed no
checkpoint until the last one.

## Design

Replication reports one fact: no quorum, confirming, or catching up. The cost of an entry is measured from the times passed to
consecutive steps, so the engine still has no clock. It is wall time, so a saturated machine reorders less often.

| Work of cost C | Waits |
| --- | --- |
| Checkpoints, and at most 1,024 unconfirmed entries | Never |
| New entries while checkpoints are expected | Until confirmed, or for max(750 ms − 2C, 2C) |
| A reorder | 0 with no quorum, 2C with one, the limit above while catching up. Repeated ones pause for 16C, within that limit. |

A change can also wait for the round in progress, so its age is at most C + 2C + C. Checkpoints that confirm most of the tail interrupt its execution.

Rejected:

- **Batching checkpoints.** No node knows that a checkpoint is not the last of a merge, so every wait delays the end. A busy core batches by itself.
- **Deferring new entries for as long as a snapshot downloads.** That is what 0.1.0 did. It is cheaper (second table), but a crew does not see its own work for a minute.
- **The last measurement as the estimate.** One suspended process would delay the next reorder for twice the suspension. The lower of two is used, which
  underestimates the first two reorders of an expensive application.

## Measurements

Real processes, on a machine with a load average of 80 to 230. Before and after ran at the same time, except in the second table. "After" also has the
[new flush](view-flush.md) and a few unrelated commits. One run each, unless two are shown. Wall times that depend on the CPU are not established.

| | Before | After |
| --- | --- | --- |
| A device uploads 70,000 values of 320 bytes on a field link: confirmed lengths that it shows | 3 | 48 |
| Its lag behind a hub, with 0.3 s of link delay: median, worst, s | 36, 74 | 0.3, 1.5 |
| Its applies; peak MiB | 140,002; 177 | 140,002; 196 |
| `bench tail stream`, applies per entry | 2.36 | 3.86 |
| Heal of 2 million: applies per entry on the lightest side | 1.20, 1.31 | 1.13, 1.26 |
| Largest device in that heal, MiB | 177, 212 | 266, 184 |
| `bench throughput`, a hub's view and flush threads: s of CPU with 3 hubs, and with 1 | 6.3, 9.6 | 7.0, 12.5 |

The last row is probably a hub whose confirmation takes over 750 ms, and which now executes those entries twice.

| Rich merge on field links, 38 devices, 2 million missed | Before | After |
| --- | --- | --- |
| From the last hub to the last truck device, s | 1.0 | 1.4 |
| A device that stayed: applies per entry; view and flush CPU, s | 1.001; 1.38 | 1.001; 1.45 |
| A truck device: view and flush CPU, s; largest peak, MiB | 1.71; 138 | 3.09; 198 |

**A truck device pays for its fresh view.** It now executes the crew's 240,000 entries during the upload, and reorders them behind the checkpoints.

## Bulk merges

[Hidden backlogs](../merge/hidden-backlogs.md) have since replaced these timers.

When [all camps return](../merge/collapse-0.4.0.md), a hub holds each entry for longer than 750 ms. It executed those entries, and again after the checkpoints that
displaced them: 2.0 applies per entry in the fleet, and 5.3 on one machine. New entries now wait while checkpoints confirm an eighth of a tail of over 32,768 entries every 2 s.

| Option | Verdict |
| --- | --- |
| Wait until no checkpoint has arrived for 10 s (the prototype's `defer`) | Any trickle of checkpoints hides a crew's backlog from its own camp, for as long as its upload takes. |
| Wait for a fixed time from an entry's arrival | The order by timestamps can keep one batch in a hub's window for many seconds, while the window turns over. |
| **Wait while the held entries themselves are confirmed quickly** | Chosen. A device whose backlog is not being confirmed shows it within 1 s, as before. An age of 25 s ends any wait. |
| Rounds that grow by 8 times the tail (the prototype's `replay`) | Built and removed. With a tail of 8,000 and a lag of 160,000 entries, the scheduler repeats 56,000. The change would leave at most 20,000, but the lighter side of a heal then published nothing until its end. |

A deferred reorder also ordered the whole tail again for each checkpoint, outside the measured cost. It now orders it once, when it starts.

In the full-size return on separate machines, the median hub then applied each entry 1.01 times, and the worst one 1.02 times.

## Following with a backlog

A tablet with thousands of unconfirmed writes followed the hubs ever more slowly. Each checkpoint of another site displaced its tail. Repeating the records took about
0.25 µs per entry, and the scheduler then paused for 16 times that cost.

A checkpoint that confirms no entry of the window and changes none of its rows now only shifts the window's positions. That still hashes each position, but executes nothing and needs no pause.
A shorter pause was rejected, since it would spend the battery instead.

Milliseconds from one write to the next, where the tablet first waits for a write of the hub. One run each, on a loaded machine:

| Unconfirmed writes | 2,000 | 5,000 | 7,000 | 13,000 |
| --- | --- | --- | --- | --- |
| Before | 4.6 | 20 | 20 | not reached in 100 s |
| After | 10 | 7.8 | 7.6 | 5.9 |

A tail of over 32,768 entries has no records while checkpoints are expected, so it is still executed again, for at most a third of the time.
