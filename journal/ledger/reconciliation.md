# Reconciliation

**Problem.** In a trial by a model, two tablets issued apart for four days, and one counted 150 rows correctly on day 2. The
merge gave 21,275 units instead of 46,357. Every row was flagged, but the other tablet's earlier issues were subtracted twice.

Ordering by time within the rules would need each row's history in the view. So the leader replays history outside the
rules, and writes the difference as an operation. [Verified clocks](verified-clocks.md) supply the times.

## Decisions

- **Scan backwards, without an index.** A count's writer had seen everything before its `checkpoint_count`, so the scan ends
  there, or at the evidence of the logs that it has met. It reads at most 8 checkpoints in a test with 3 days of history, and
  with 300. An index per row would make every entry pay for the few rows that need it. The [posting index](posting-index.md) has since replaced the scan.
- **One scan per merge.** Rows wait until none has had a flag for 5 s, for at most 2 minutes. A timer per row would scan
  repeatedly, and send changed rows while the truck still downloads.
- **Find flagged rows from new entries.** An index of them in the view would cost snapshot bytes. The leader reads the rows that
  new entries name, and the whole table only at its start or past 65,536 rows.
- **Causality before clocks.** The 10-minute margin applies only to entries that did not see each other. Otherwise a clerk who
  counts and then issues on one tablet would keep the flag.
- **Counts that are close in time must agree,** instead of always keeping the flag. Each is replayed as the base.
- **Replay only rows whose counts were concurrent.** Also replaying rows with only other causes left 46,309 of the model's 54,000
  rows right, instead of 46,354. A count from a stale form precedes a movement that its node has seen.
- **Close decided `concurrent_count` conflicts.** The first version left 6,900 of them on 3,000 right rows, and dismissing one
  flagged its row again. Now 67 remain, on the 27 flagged rows.
- **The driver is in `kumo-node`,** behind `Application::create_reconciler`, so an embedded hub has it. It has its own thread
  of the lowest priority, and holds no lock of the replica.

## Results

`docs/reconciliation.md` has the model's table. The goal was 99% right and at most 2% flagged. A stocktake at closing time
meets it up to at least 8 movements per row and day, and one with closed shelves at any rate. **Counting shelves that are in use misses
it:** 24% of rows are flagged at 8 movements a day, although 99.4% are right. That follows from the margin, since 6 movements
on other tablets in 10 hours hit a window of 26 minutes that often. A smaller margin would give wrong rows without a flag.

Real processes, in a debug build on a busy machine: 3 hubs, 4 tablets apart for four simulated days, 300 rows, 9,600 issues,
and a stocktake each evening. Each line is one run.

| Run | Right; flagged; conflicts after the merge | After the reconciliation | Merge to right rows | Planning |
| --- | --- | --- | --- | --- |
| Plain | 0; 300; 600 | 300; 0; 0 | 4.7 s | 0.05 s |
| Three wrong clocks, daily kills of a tablet and the leader, and a kill of the leader after the merge | 0; 300; 600 | 300; 0; 0 | 12.4 s | 1.2 s |
| The same, with another seed | 0; 300; 900 | 300; 0; 0 | 11.3 s | 0.08 s |
| 4 million entries confirmed meanwhile | 0; 300; 900 | 300; 0; 0 | 7.6 s | 3.2 s |

Planning includes sampling the other hubs. Those 4 million entries were in large checkpoints. A fleet that confirms a few entries at a time
has far more checkpoints to read, which was not measured.

One run of the full merge benchmark, with 10.5 million entries on an overloaded machine, needed four scans of 22, 18, 15 and 7 s.
Its busiest rows have more postings than the 2^20 that one scan keeps. Smaller records would save scans. The same run scanned
for up to 27 s in vain during ordinary work, before rows with only other causes were left out.

## Shelves in use cannot reach 2%

Of the 729 flagged rows in 3,000, 537 have a movement that another tablet recorded within 10 minutes of the last count. The bound on
the clocks' error explains the rest. Two executions have the same entries: a row has 100, A records an issue of 30, and B a count of 70
a minute earlier. In one, the issue came first and the shelf has 70. In the other, 30 were lost, and it has 40.

| Option | Flagged, at 8 movements a day | Wrong without a flag |
| --- | --- | --- |
| **Flag every ambiguous row** | 24.3% | 0 |
| The same with exact clocks | 17.9% | 0 |
| Exact clocks, and choose the order that leaves the count no variance | 2.3% | 2 of 3,000, and 12 at 40 movements |

The last two lines are counted from the model's work, and were not built. The third would miss the goal too, and hide real losses.

### The half that a count decides

The first two options ignore the counted quantity, and the third trusts it too much. But a shelf cannot gain goods without a record, which
the rules [already assume](late-records.md) for connected tablets. A count that equals the greatest possible balance therefore has only one order.

| Flagged, at 1; 8; 40 movements a day | Before | After |
| --- | --- | --- |
| Shelves in use | 4.3%; 27%; 81% | 2.1%; 17.7%; 71% |
| Stocktake at closing time | 0.1%; 0.9%; 3.4% | 0.1%; 0.7%; 2.8% |

No row is wrong without a flag. On real processes, 66 of 300 shelves in use are flagged instead of 88, in one run each. 296 are right
instead of 299, at a load average near 300; those four are flagged, so the inference did not decide them. What remains is mostly an issue just before the count, which equals a loss and an issue just after it.
At 6 movements on other tablets in 10 hours, 2% would need a margin of one minute, for the clerk and both clocks together.

- **Deciding by an inequality,** for each movement that exceeds the count's distance from that greatest balance, was not built. Yesterday's
  miscount of 1 would then misplace an issue of 5. With equality, only a miscount of exactly 5 does.
- **A sample after the return** would cut the clocks' error by about 100 of 840 s. Not built: it needs an entry from each returning device.
- The first version put every uncertain outflow after the count. With unverified clocks, one may precede both counts: 3 of 400 histories failed.
- A late inflow, or a cause that the count itself cleared, raises the greatest balance. The row records both, in bits that it already had.

## Wrong guesses

The [goods model](../testing/goods-model.md) found these.

- **A duplicate that the count's writer had seen is harmless.** The first attempt can be the duplicate, and the retry that
  counts is stamped after the count. Any duplicate in a row's scan now keeps the flag.
- **A duplicate has the reason `duplicate`.** A removed writer's has `writer_revoked`.
- **Every retry leaves a duplicate.** One that follows a rejection without a conflict applies, in 4 of 204,000 histories. The scan
  now goes back to the view of each possible retry, and such a rejection keeps the flag.
