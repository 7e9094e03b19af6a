# Stock cards and reports from postings

## Problem

A model's trial of 0.2.0 found cards that were useless for a donor report. A corrected issue had the correction's date and
device, or no line. A count beside a second offline tablet showed 26,065 lost and later 25,082 found. The code was in the
HTTP layer, so an embedded node had no cards, and an embedded hub answered no device.

## Options

| Option | Result |
| --- | --- |
| Derive every line from its entry's bytes | Works for movements. Whether a count was exact, or a decision or reconcile took effect, depends on the row. Not built. |
| Sort by physical time, and compute variances from that | A wrong clock gives a loss and a later find again. Not built. |
| Store each entry's effects when it is applied | Adds writes to the merge, and a hub that refills its history executes nothing. Not built. |
| Run the rules again on the entries that name the site and item, with their known outcomes | Chosen |

The executor reports a nominal and an applied change for each posting. A movement's line has the nominal one. The
difference, and a reconcile's delta, go to the line of the count that included the movement. A page therefore replays to the
end of history, but keeps only its own lines and each lot's last 16 counts. A report uses the same replay, and sums by time.

The replay is not always exact. History does not record whether the engine took an entry for a possible retry, which changes
the `flags` counter that a reconcile compares. Any final difference from the view goes to the lot's last count, where a
reconcile would have gone. In a lot without a count, it is a line of type `stock.unexplained`. That was an error at first. But
an outdated decision depends on when the view collected its row, so one such entry could have disabled a site's report for good.

## What failed

- The replay kept every transit row that it met. A line of another item stayed open, since the entry that closed it was
  skipped, and a card across the raise ended 3 units off. Random merges found that. Only the selected stock's lines are kept now.
- Moving the rules 4 waybill checks into the node attached a group correction's offers twice, which made it malformed.

## Costs

The index groups rules 5 entries by site instead of by item. A shipment of 50 items is then in two buckets, and a site's report
reads one and the shared one. These are the ranges of three requests to a development build on a heavily loaded machine, with
1 million operations at 150 sites, 300 items with Zipf frequencies, and 2% counts. Answers were not checked in this run.

| | Rules 4 | Rules 5 |
| --- | --- | --- |
| First page of the busiest item's card | 0.91 to 1.12 s | 0.06 to 0.10 s |
| A rare item's card | 0.03 to 0.04 s | 0.06 to 0.08 s |
| One site's report | 15 to 16 s | 0.12 to 0.13 s |
| First page of all sites' report | Not measured | 1.5 to 1.9 s |
| Index | 13.4 MB | 11.7 MB |

All of these still grow with history. The [posting index](posting-index.md) has replaced this index and the inexact replay.
