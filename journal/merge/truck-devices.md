# The end of the truck merge, and its devices' work

## Problem

In the daily check, the stock was final 3 s after the merge, and a truck device used more CPU time than in release 0.4.0.

Each figure is from one verified run. Builds have the `fast` profile, except for 81cd9f90. The machine's load was 50 to 300, with the cluster at a raised priority,
so bytes are reliable and times are upper bounds. Other work lies between the builds, so a change's own gain is read from its stage in `perf` or in the logs.

## Where the time goes

| Seconds from the heal | 81cd9f90, two runs | Now | Limit |
| --- | --- | --- | --- |
| 2% of the upload are sent | 1.5; 1.6 | 1.5 | 1.1 |
| The backlog is confirmed | 26.1; 26.1 | 26.0 | |
| Half of the camp's devices, and the last one, have merged | 26.5; 27.0 | **26.4** | 25 |
| The last truck device has merged | 26.4; 26.4 | 26.3 | |
| The stock is final on the hubs | | 28.5 | |
| The stock is final everywhere | 29.7; 29.4 | **28.8** | 27.5 |

The uplink is full from 1 s to its end, so a merge of 26 s needs 2% fewer bytes or no handshake. The retry interval of a dial adds 0.25 s in about half of the runs.

| CPU s | 81cd9f90 | Now | Goal | What remains |
| --- | --- | --- | --- | --- |
| A truck device that is not the relay | 4.3 | 3.2 | 1.5 | The view 1.7, half of it for the step and the checkpoints after it; the audit snapshot 0.7; the core thread 0.3; a flush 0.2 |
| The relay | 11.7 | 9.6 | 5 | Codecs about 3.5; the network 2, mostly 29 copies of the plain step; the core thread 1.7. The gain includes the new [step codec](../codecs/step-codec.md). |
| A camp device | 2.7 | 3.3 | 1 | The view 1.2; the network and the benchmark's requests 0.7; the core thread 0.6. Nothing was changed, and every thread was slower in the `fast` builds. |

In one run the camp got steps instead of entries. Its view then took 0.6 s, but outcomes and the audit added 1.2 s, so steps do not pay for one truck.

## Changes

| Change | Its own gain |
| --- | --- |
| Reconciles are coded. They are few entries, so they never counted as a congestion. | The truck's download after the merge: 502 to 212 kB. Devices are final 0.3 s after the hubs. |
| A plan's operations are saved while it continues | From the plan's end to their confirmation: 0.55 to 0.3 s |
| They are indexed as they are confirmed, in operations of 250 lines | The preparation of the next plan: 0.83 to 0.07 s. The first plan took 1.7 s instead of 1.0 in that run, on 2.3 cores; load and the index were not separated. |
| The index reads an item's counts once for all its lots | That preparation: 0.99 to 0.89 s |
| A backlog on a device without a route waits for up to 2 s, so that the quorum [hides](hidden-backlogs.md) it | A truck device's view: 3.0 to 1.9 s, of which 0.4 s at the heal and the rest in repeats after each step |
| The audit of a step waits for the end of the device's merge | With tablets, from the last hub's merge to the last truck device's: 10.9 to 4.9 s, in runs that took different steps |
| A step skips only its share of a site's own entries | Not measured alone. One run without it got two further steps over its own backlog, and merged after 30.0 s; its first step was too large, too. |
| Steady small writes start no trial of TCP | The camp opened that subflow in three of three runs before, and in none of three after. No gain in time was established. |

Writes that were concurrent with the end of a merge usually need a second plan, with one operation. That plan, and not the large one, had set the final time.

## What failed

- **A wait of twice the tail's cost** ended 0.2 s before the quorum, and saved nothing. Three times its cost is still within the promised age of a view.
- **Hiding a backlog without a quorum** would be simpler, but breaks the promise that an outage shows everything.
- **Keeping an upload coded above 1 MiB/s.** On Starlink it sent 1.50 MB instead of 2.12, and ended 0.7 s earlier. The merge gained only 0.2 s, because the hub decodes and verifies a stream on one
  thread. The rule compared the encoder with a rate that the encoder limits, so it would never have left the stream on a fast link. A rule by the link's queue changed nothing: the transport takes each batch at once.

## The slow runs of 81cd9f90

Three runs on an idle machine took 29.1 to 32.3 s. Two with that build on a busy one did not. The two slow ones with results had more message bytes than the link had carried,
and a second hub had encoded the step, so the truck had changed its hub. The probable cause is a hub that took the start of the link shaping for a queue, and reported a slow uplink.
That report is fixed. No log of a slow run exists to confirm it.

## Starlink

`--devices 7 --truck-devices 3 --backlog 80000 --links starlink` merged after 2.5 s and was final after 3.2 s, against 2.6 and 3.3 s. The goals are 2.2 and 3.2 s. The upload takes 1.7 s of that,
and the leader's index another 0.4 s before its plan.

## Tablets

With a fifth of a core, the daily check merged after 38.4 s and was final after 41.9 s: 1.45 times the plain run, against a goal of 1.2. The relay needs 8.7 CPU s, which are 43 s of its share,
so the upload waited for it and ended after 33 s. The goal needs a relay of 6 s. Another device could decode and distribute the step, which is not built.

## Following with a backlog

`fault_tests/replication/run_limit_abort.py` has a tablet wait for a hub's write, and then write. Its rounds took 7 ms with 1,000 unconfirmed writes and 3 ms with 13,000, so the cost does not grow.
It had waited with `min_confirmed_length`, which does not end a hub's [gathering](budget.md), and so managed 71 rounds in 25 s. It now waits for the entry.

Field data has concurrent counts: a backlog of 90,000 operations reconciled 576 rows.

## Against release 0.4.0

Three alternating runs of 525b6a94 and of 98b94b5d on an idle machine are in [Performance](../../docs/performance.md#the-truck-merge-on-one-machine).
A local write's p99 was worse in each: 77, 60 and 26 ms, against 13, 19 and 15. The machine waited 18, 20 and 7 s for its host's cores in those runs, and 3, 10 and 6 s in the others. That was not traced.
