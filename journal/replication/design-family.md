# The design family: signed logs, a causal order, and checkpoints by a small committee

## Problem

1,200 devices write while offline for days. All peers must reach one order and one view, a prefix of
that order must become final, and a ledger must be able to reject an operation (the last pallet is
issued twice). The fleet writes 2.4 million operations a day; a truck returns with 240,000.

## Options

Figures for other systems are their authors' own, except for Autobase, which was measured here.

| Family | Examples | What it gives | Why not by itself |
| --- | --- | --- | --- |
| CRDTs | Automerge, Loro, Ditto, cr-sqlite | Convergence with no order and no coordinator. Columnar runs cost 0.3 to 1.1 bytes per keystroke in Eg-walker. | Nothing becomes final, and a precondition such as "stock stays at or above zero" cannot be expressed. |
| Signed logs with no common order | Secure Scuttlebutt, p2panda, Willow | Any peer relays any entry; sync by version vector. | No total order. One key is one log, so a restored device forks its feed for good. |
| A hash graph, sorted | OrbitDB, Matrix | A causal total order. | No prefix is final. History is found hash by hash. Heads grow with writers: 1,200 hashes are 38 kB. |
| One primary, tentative writes | Bayou, Replicache, LiveStore | A confirmed and a tentative view, and preconditions that are evaluated on merge. | Finality stops with the primary. Each update replays the whole tentative tail. |
| Consensus over a graph | Hashgraph, Narwhal and Bullshark, Conflux | A committee votes on a small reference to a cut, and the cut is sorted by a fixed rule. | Continuous all-to-all rounds on metered links, or probabilistic finality. Nothing orders the tail while there is no majority. |
| Logs, a sorted tail, and indexers | Autobase | The same promises as ours. | See below. |
| Escrow | AntidoteDB's bounded counters | The only mechanism surveyed that prevents a double allocation offline. | It covers quantities only, and needs allocation in advance. |

### Autobase, measured

Autobase 7.28.1, one process per peer on loopback, 32-byte operations, settings in its favour, one run
per cell on a shared machine. Differences below a factor of 2 are noise.

| Case | Result | Cause |
| --- | --- | --- |
| 30 writers, 100 single appends each | 15 to 30 s, 11 to 16 applies per entry | It undoes and reapplies the tail after each group of 64 entries. |
| 30 x 1,000 single appends | Not finished after 240 s | The same, quadratic. |
| 30 x 8,000, in batches of 100, writers connected in key order | 244 s | Its best case. About 45% of samples were thread signalling for storage. |
| One late write before a 200,000-entry tail | 140 s, 4.1 GiB | Insertion sort on an array, and a full replay. The tail is in memory. |
| Bytes received per operation | 350 to 450 | Per-entry replication. |
| Acknowledgments with 15 indexers | 50 per merge | Two majority rounds for finality, and a third for a certificate. |
| A restored writer appends offline | Its entries never arrive, or it livelocks | One key is one log, and appends are not synced. |
| A removed writer's offline entries | Dropped with no error | Entries after the removal are skipped. |

## Choice

Kumo stays in Autobase's family, because only that family has all of offline writes, relay by any
peer, one order, preconditions and finality without a single primary. It replaces each part that the
measurements blame:

| Part | Taken from | Replaces |
| --- | --- | --- |
| A confirmed and a latest view; late writes go after the confirmed prefix | Bayou | |
| Vote on a cut after storing its entries; sort each cut by a fixed rule | Narwhal, Conflux | Votes as entries of the graph, which confirmation then reorders |
| Numbered ballots, one round trip per checkpoint | Paxos | Three rounds |
| Anchors, which order the tail without a majority | New; see [ordering.md](ordering.md) | A tail that any late write reorders from its start |
| Runs in columns, one signature per run | Automerge, Eg-walker | Per-entry signatures: 8,505 ms against 44 ms per 240,000 entries, in a prototype |
| A new log per process start | New | One log per key |
| Ties broken by timestamp | | The lowest key wins every conflict, and keys can be generated until one is low |
| Reservations | Escrow | Detection after the fact only |

## What it costs

- An outcome in the latest view can change until it is confirmed. Conflicts are therefore rows of the
  view, and reservations exist for writes that must not fail.
- Every peer applies every entry. There is no partial replication.
- Confirmers are trusted to follow the protocol. A stolen writer is tolerated; a lying confirmer is not.
