# Postings from the view's execution

## Problem

When [every camp returned](../merge/where-the-time-goes-0.5.0.md), the [posting index](posting-index.md) was a hub's largest cost: about 50 CPU seconds for 9.6 million operations.
Followers paused it during the merge, which only moved the work past the end.

The index executed every entry again. For that it kept its own copy of the rows in its runs, and each batch decompressed nearly all of those.
Reading, executing and writing rows were about 70% of its time.

## Options

| Option | Result |
| --- | --- |
| Keep the replay's rows in memory between batches | Not built. They are about 115 MB for 150 sites. |
| The view builds the postings | Not built. The view's thread is the one that limits a hub. |
| Runs without rows, and the view's stored effects in their place | Not built. After a snapshot or a damaged file, a replay would have to start at position 0. |
| The view passes the rows that an entry read, and the index executes it | Not built. A replay omits tables, so it can ask for a row that the view did not read. |
| **The view passes effects and changed rows, and the replay stays for what it lacks** | Chosen. The format and its readers are unchanged, and any trace may be lost. |

Traces that wait move to temporary files. Dropping them instead would be unstable: the replay of the gap is slower than the view, so more would be dropped.
