# Splitting the replica into components

## Problem

`Replica` had 35 fields, and `impl Replica` blocks in more than 30 files could change any of them. A bundle import came to start an election
that way. A job's result was any closure over the whole replica, `advance` ran its steps in an unstated order, and about 60 calls unwrapped an
optional chain. No part could be tested without a cluster.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| One context with mutable access to every component | The same coupling under another name. |
| Components that exchange only messages, storage calls included | The confirmation state machine calls its host synchronously, and a write must learn at once whether the disk took it. Each such call would become a state. |
| One router type before the genesis record and one after | Links, subscriptions, offers and replies all work before it, so nearly every component would be in both. |
| Private state; storage, peers and read-only components as parameters; every other effect an event | Chosen. A signature shows what a method can change. |

`Phase` is a view of the storage: only `Running` gives a `ChainStorage`, whose chain is not optional. `Environment` has the clock, the generator
and the output queues, and no protocol state.

The cost is length. The crate grew from 12,300 to 15,100 lines, nearly all of them parameter lists with one name per line. The router has
about 850 lines and the confirmation driver 670, above the aim of 500.

## Checking that behaviour stayed the same

A seed of the simulator is deterministic, and one message more, less or earlier changes its counts of events and faults. Both versions ran the same
seeds, and the logs were compared where the counts differed. The old version first got the three intended changes of order: the auxiliary
subscription ends after the state machine's messages, and the history check and the lag report start with the chain.

| Version | Seeds with other counts | Cause |
| --- | --- | --- |
| First | 6 of 360 | Four showed a wrong guess: that a batch before the genesis record can be ignored, since its sender is not a member yet. It counts as an offer, and without it the entries were not requested. No seed failed, so only the comparison found it. It is now a unit test. |
| Final | 1 of 340 | One message removed a member and added it again. Members are now applied once per message, which saves a status message. |

One change is deliberate. While forks were reported, their map was moved out of the replica, so the writer did not see that its own control log
was forked and could append the proof to it. The writer now gets an event.

## Waiting on the core thread

| Wait | Now |
| --- | --- |
| A poll every 200 ms for the result of a snapshot's installation | The view's worker notifies its listener. |
| Two syncs per reply of old history | A job. Pruning pauses meanwhile, since it could remove the file that the job replaces. |
| Syncs at start and shutdown; when a history segment is sealed before it is durable (a fast-forward, or four times its size limit); for the growth record, once per epoch; when a damaged file is set aside | Unchanged. None is on the path of an ordinary write. |

## One fetcher

Entries, checkpoints, snapshot chunks, old history and outcomes each tracked their own request, and four had their own choice of a source.
They now share `RequestTracker`, and those four `SourceSelector`. `Backoff` replaces eight doubling delays. What one fetcher had, the
others gained: a silent link is asked last, and a request for outcomes is repeated at once if its link closes. A link with a local round trip now
precedes one behind an uplink. No timing was measured for these.

The selector ignores the measured rate. That is the rate towards the peer, and it changes during a download, where each change of source
restarts a row stream. Entries have no selector: the first offer of a log wins until it stalls.
The election timeout keeps its own backoff, which also shrinks, in a crate that does not depend on `kumo-sync`.

One mistake: counting failed requests for history instead of sent ones made a node give up a few seconds earlier. A new confirmer then counted
as ready within the request that a scenario expects to be refused. `HistoryRepair` keeps its own count.

## One speed estimate: not adopted

The limit of a link's bulk queue doubles or halves with the time that a full queue takes to drain. `LinkEstimate` measures the same link again.
The alternative sets the limit to two seconds of the estimated rate, and to 64 KiB until there is one.

| Limit | Merge, s | Bytes to the truck, kB |
| --- | --- | --- |
| By drain time | 14.3, 14.0, 14.3 | 529, 510, 528 |
| From the estimate | 24.4, 14.7, 14.2 | 655, 526, 526 |

These are alternating, verified runs of `kumo bench merge --confirmers 3 --devices 8 --truck-devices 4 --camps 2 --items 50 --backlog 30000
--missed-operations 200000 --links field --truck-link up_kbit=512,down_kbit=2000` on an overloaded machine. The cause of the slow run was not
found, and may be that load. The alternative showed no gain, so both measurements remain.

## Terms

| Was | Is |
| --- | --- |
| Jump to a snapshot | Fast-forward |
| Withhold checkpoints, a proposal, a count | Pause replay, delay a proposal, omit a count |
| Settle | Debounce (snapshot candidates), converge (topology), quiescence (benchmarks) |

The counter `snapshot_jumps` and the benchmark field `settle_seconds` were released, and keep their names.
