# Bulletins: recalls and results ahead of the download

## Problem

In release 0.4.0 a camp learns every fact through its view, in the order of the chain. A recall and the result of its own write therefore wait
behind all earlier data: [42 s to over 15 minutes](hard-cases-0.4.0.md) on a satellite link. Meanwhile the device reports no problem, and issues the recalled lot.
Sending less data only shortens that wait, and a data budget lengthens it on purpose. [The manual](../../docs/bulletins.md) describes the result.

## Decisions

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What changes on the device | Only receipts and the precheck. The precheck's hook runs after the view has accepted, so it cannot accept more | Applying urgent entries out of order: views with equal lengths would differ |
| Whose results a hub sends | Each device subscribes for its own logs. Relays forward subscriptions and keep none | Deriving them from the exchange's known lengths: those include every log that a relay has ever carried |
| A backlog's results | A standing range starts 128 entries before the log's end. Older entries are requested when a client reads them | Pushing all: 10 camps of 400,000 entries would be read on the hub and sent twice, since outcome repair fetches them later |
| When a camp lags | Its checkpoint has not been sent after 200 ms. Waited writes and restrictions always go at once | A flag per cause: steps, budgets and long queues would each need a hook, and a forgotten one fails silently |
| How restrictions end | With the view. Each bulletin is signed by itself, and states the range of checkpoint counts that it covers | Releases in bulletins: the precheck would accept more than the view does |
| Which restrictions a camp lacks | The hub stores the checkpoint count at which it first saw each row | Sending all open holds on each connection: that grows with the database's age |
| Forks | A decision carries 16 bytes of its log's chain hash | Entry ids alone: the losing branch has the same ids |
| Who has a recall | Each hub stores its devices' covered counts, and a query asks all hubs | Acknowledgments in the log: one entry per device and recall, for every camp to download |

A hub reads rows and outcomes in a job, on its confirmed view. The core thread's work per round depends on the number of subscribed ranges, not on their lengths.
A token bucket limits bulletins to half of the link's rate, with restrictions and waited writes first.

A node passes a bulletin on only when it has every restriction up to that bulletin's count. Otherwise a removed member could get a bulletin from after its removal.

`first_expiring` selects lots by the view. It is refused if it selects a recalled lot, because skipping the lot would make the entry depend on a bulletin.

## Measurements

One run each, on four cores that other builds shared. The cases are those of [the hard cases](hard-cases-0.4.0.md). Times are in seconds.

| Case | 0.4.0 | Recall enforced | Claim decided |
| --- | --- | --- | --- |
| `bgan`, behind 240,000 operations | 42 | 0.7 | 1.7 |
| `bgan`, behind 200 photos | 308 | 0.9 | 2.0 |
| `bgan`, returning after 8.8 million operations, from the link's return | 254 | 4.3 | 4.5 |
| The same, with the link up for 10 s of every minute | over 900 | 3.8 | 3.8 |
| 10 kbit/s on TCP, behind a download | 1,144 | 25.5 | 27.2 |

The third and fourth rows include the handshake. At 10 kbit/s a control message waits behind the bulk bytes that the transport has already released. On TCP the
first window of 32 KiB took 26 s there. With `fault_tests/links/recall_waits_behind_download.py` and a round trip of 1.1 s, the recall took 6.8 s on QUIC and 24.6 s on TCP.
Thin uplinks now start with a small window. Two runs each then took 6.9 and 8.2 s on QUIC, and 4.5 and 5.6 s on TCP.

`kumo bench return` with 3 hubs, 8 camps and 600,000 operations had 559 fresh writes at camps whose own backlog was confirmed. Their median and p99 were
0.97 and 2.29 s until decided, and 2.57 and 15.14 s until confirmed. At full size they were 1.41 and 17.8 s, and 7.9 and 25.3 s, of 1,730 writes.
That misses the goal of 3 s. The probable cause is a hub whose view lagged by 2 million entries, since a hub can report only what it has executed.

## What failed

- The list of a recall's recipients was wrong when the hub's scan of restrictions was behind its view. A hub now answers only after a scan that has the hold.
- After hubs were restored from a backup, a device kept a bulletin of the lost chain until its view reached that count. Its covered count then hid the
  new chain's recalls. A hub now ignores a covered count beyond its own chain. Dropping the bulletin earlier, by its term, failed:
  a restarted leader starts a term that the device has never seen.
- The new event types broke a strict client of the released API, so they need `bulletins=true`.
- An amendment could raise the outflow of a lot with a reported hold, and a lagging device called its trace of that lot complete.

## Checks

The simulator and `kumo check` compare every decision that a node has shown with the confirmed result. The simulator also checks that no precheck accepts more with bulletins
than without. `kumo-sim --lagging` stalls downloads during random faults. The seeded defects `WrongDecision` and `PrecheckSkippedByBulletin` make those checks fail.
