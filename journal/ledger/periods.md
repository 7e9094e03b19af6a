# Periods and garbage collection

## Problem

Rules 3 and 4 kept a row for every request and shipment, so the same live state took 3.6 times the bytes after 4 times the operations.
Deleting closed records needs a notion of age that every node derives from the order. Most absences span the start of a period, so that
start must be cheap in a merge.

## Where the starts are stored

| Option | Result |
| --- | --- |
| A row of the view | The first plan, not built. The engine describes an entry's writer in five functions that have the chain but no rows, and every verifier would have had to maintain the row. |
| The chain state | Chosen. Snapshots have it, and `Writer::from_membership` gives the period to all of those callers. It grows by one integer per period, about 200 bytes a year. |

Trimming that list was rejected: a view that replays old checkpoints reads it from a newer state.

## The sweep

| Option | Result |
| --- | --- |
| Scan and rewrite all rows at the start | Not built. Shifting the counters of live rows puts all of them into a returning truck's download, and the view stalls in proportion to its size. |
| Delete in the store's compaction | Not built. Views and snapshots would differ between nodes. |
| Trust that expired rows are invisible, and leave the tail alone | Not built. One application that reads an expired row would diverge. The tail's share of the view hash also depends on the values that it replaced. |
| A cursor row, and a bounded scan after each checkpoint | Chosen. |

A step undoes the tail only if the tail has used a deleted key, and then executes only the entries that read it: 1 of 100 in
`a_sweep_continues_after_a_restart_and_executes_only_the_entries_that_used_its_rows`. A spilled tail has no record of its reads, so a
step that deletes anything discards it. The step grows with its checkpoint, so that a million rows take two full checkpoints.

The whole tail is executed once more at a period's start, since the period is an input of every entry. Tracking which entries read it
was not built: every ledger movement and every issued key does.

A migration is one pass, and holds its changes in memory until the next flush. Entries of the new rules cannot run on half-converted rows.

## Gaps

After a waiver, a fork or a merged chain, equal counters may stand for different sets of entries. The exact set of affected entries is the
causal future of the missing ones, which a snapshot cannot tell without the heads of pruned entries. So every entry whose writer had not seen
that checkpoint is outdated. One waiver therefore makes every absent device's backlog ask for more recounts. A row per tainted log would be exact,
but needs heads during execution, and was not built.

## A fresh device after four times the history

One hub took 66,560 and then 266,240 keyed requests without a net effect, 6% of them handoffs with UUIDs. Under rules 4, a new device needed 3.6 times
the bytes after the second number. With periods of 65,536 entries, it downloads 18.6 and 21.1 kB, and stores 70 and 79 kB. With the default
length, no period ends in such a short history, so it downloads 20.7 and 48.8 kB. A quiet database therefore keeps its receipts for up to 2^25 entries, however long those take.
