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

## Results

`view_benchmark hub HUB OUTPUT --start 902000`, in the `fast` profile, on a hub's history after 150 camps returned with 4 million keyed operations. Each line is one run beside builds, and
repetitions differ by 15%. With `--hash-postings`, the last two give the same hash of all postings.

| Change | The index, µs of CPU per entry |
| --- | --- |
| Before; this run also has the initial stock | 4.0 |
| The replay, with history read by checkpoint, postings sorted by two small dictionaries, a direct encoder, and merges of 16 long runs; timed together | 3.5 |
| **Traces** | **1.6** |

On 345,000 entries of field data, traces took 1.3 µs and the replay 3.2, again with the same postings. The goods model compares the two in a fifth of its seeds, and passed 6,000 further ones.

Tracing adds about 0.1 µs to the view, by its profile. In a return of 50 camps to 3 hubs, a follower's index fell from 13.6 to 8.8 CPU seconds, but the second run was profiled with call stacks.

## What is left

| Stage | Share |
| --- | --- |
| Merging runs, of which half is zstd | 33% |
| Decoding operations, and building postings | 25% |
| Sorting and compressing a new run | 18% |
| Decoding and ordering packs, and reading outcomes | 12% |
| Counts, conflicts and reconciles, with their rows' histories | 10% |

On separate machines with 12,000 logs, the one thread was busy 92% of the time at 270,000 entries a second. Merges have had their own thread since; that was not measured there.
Passing the view's decoded packs would save the fourth row, but they are twice as large as the traces.
