# Reconciling with the merge

**Problem.** In the daily check, every node had merged after 27 s, but the stock was final only after 45 to 53 s. Release 0.4.0 waited for
timers, planned for 11 s on one thread of the lowest priority, awaited the confirmation of each write, and then replayed the flagged rows
again without a result. The goal is 29 s. The ledger's rules are frozen, so the operations had to stay the same.

All times are from a shared machine at a load average of 30 to 200, in the `fast` profile. Repetitions differ by up to 30%.

## The plan

`view_benchmark reconcile` plans from a stopped hub's history. The truck is the daily check: 10.5 million entries and 28,500 rows. The return has 30
camps with 4 million operations. Each line is one run, or the range of two, and includes the lines above it.

| Planner | Truck: CPU, s | Wall, s | Return: CPU, s | Wall, s |
| --- | --- | --- | --- | --- |
| 0.4.0 | 11.4 | 11.8 | 4.9 | 4.9 |
| Convert each timestamp once (an earlier prototype) | 6.4 | 6.4 | | |
| Smaller records without copies, one decompression for all passes, no comparison with what a count had seen | 3.3 to 4.1 | the same | 2.2 | 2.2 |
| A handwritten decoder of postings, integer keys for lots, and reused buffers | 2.1 to 2.6 | the same | 1.8 | 1.8 |
| **Four threads** | 3.1 | **0.85** | 1.8 | **0.53** |

The changes within a line were not timed apart. What remains is mostly decompressing and decoding the 9.5 million postings that the
variances need. Only one thread at a time holds more than 2^17 postings, so four threads add under 100 MB to the bound of one.

## When to plan

| Option | Result |
| --- | --- |
| Timers, as in 0.4.0 | 2 to 6 s after the last confirmation. A pause between batches looked like the end, so 11,500 rows were reconciled twice. |
| Keep each flagged row's postings in memory, and append new ones | Not built: 9.5 million postings take about 1 GB. |
| Plan during the upload, and keep the lines until its end | Not built. The busy rows cost the most, and the last batch flags them again. It would repeat most of a plan to save a part of 0.85 s. |
| **Plan when the announced backlog is confirmed, and earlier only the rows whose own backlog has ended** | Chosen. A dead link or a flood delays no other row by more than a debounce or 10 s. |

The leader indexes whenever three quarters of the remaining backlog are confirmed, and samples the other hubs' clocks meanwhile. It then had 0.07 and 0.5 s of
preparation left at the end. It does so on its own thread at the view's priority, while the thread of the lowest priority merges runs. Up to 24 writes await their confirmation.

## Results

`kumo bench merge --confirmers 3 --devices 7 --truck-devices 3 --backlog 80000 --missed-operations 9360000 --links field`, with all ten nodes on four cores. This gives
the hubs the daily check's work. The first column is the daily check itself, from two earlier runs on six cores and one on four, so it is no paired comparison.

| | 0.4.0 | Two runs of the new reconciler |
| --- | --- | --- |
| Last confirmation, s | | 25.6, 25.8 |
| Merged, s | 27.4, 29.1 | 26.6, 26.8 |
| Final, s | 45.2, 53.2 | **30.9, 30.8** |
| The plan at the end, s | 11 to 14 | 2.4, 2.2 |
| Indexing and planning, CPU s of the mean hub | 11.7 to 14.3 | about 3.6, 4.0 |
| All CPU s of the mean hub | 24 to 25 | 14.9, 15.5 |
| A hub's peak RSS, MiB | 223 | 223, 208 |

**The goal of 29 s is missed by 2 s in these runs.** The plan took 1.4 s longer than on its own, since it shared its cores. Saving, confirming and delivering
it took another 2.6 s in the second run. In the first, the truck downloaded 260 kB after the merge, which takes 1 s at 2 Mbit/s. Half of a reconcile's bytes are variances, which
could follow later only under new rules. The rest of a hub's CPU time is snapshots, codecs, the network and the core thread.

On Starlink with 320,000 missed operations, the stock was final when the last truck device had merged, after 5.4 s on four cores. An earlier run of 0.4.0 took 16.7 s.

After the return of 30 camps with 4 million operations to 3 hubs, the leader had planned 5.7 s after the last confirmation. It needed 5.1 s of that for its index, which had
fallen behind while its thread waited for a core. A return of 9.6 million operations was not measured.

## Equal results

- Both histories above give the operations of 0.4.0's planner, byte for byte, on four threads. The truck's also does so on one.
- The goods model printed a hash of each plan, with the old and the new reconciler. All 36,827 plans of 6,000 fresh seeds were equal.
- A debug build compares each converted time difference with the direct one, and each skipped comparison with its result. So each test that reconciles repeats a part of this check.

These checks found two mistakes:

- **A dated count replaces its timestamp,** so its converted time must be that of the date. The prototype had this bug, and the benchmark's data has no such count.
- **"Never replay a row after its own reconcile" changes results.** The line sets the last count's variance, and may start a new period of the row's
  counters, so a second replay can clear the flag. The replay is now skipped only if verified clocks leave the order ambiguous, the period is the same, and nothing else has
  named the row. Without the condition on the row's period, 5 of 8,000 seeds still differed.

## The index costs as much as before

Indexing 10.5 million entries takes 41 to 48 s of CPU. Of that, merging runs is 26%, executing 26%, reading history and interning keys 21%, loading rows 16%, and writing 10%.
Page faults are a tenth of all. No parameter gained more than the noise:

| Change | CPU s, against 43.3 and 43.6 | Against 18.3 to 20.0 for the return |
| --- | --- | --- |
| Merge eight runs instead of four | 41.7, 43.7 | 16.8 |
| The same, with zstd level -1 for rows | 41.1, 39.4 | |
| No compression of rows | | 17.1, for 40% more bytes |
| Batches of 2^18 entries | | 18.5 |
| Blocks of 32 KiB for rows | | 18.8 |

None was kept. A large gain needs the postings from the view's own execution, which would save the reading, the rows and the executing.

Two smaller changes were kept, and not timed apart. A hub indexes a merge in batches of 2^17 entries instead of every 5 s, because each batch decompresses nearly all rows.
A reconcile's line finds its count by reading backwards, instead of decoding the whole item. Indexing a merge's reconciles still takes 0.9 s, which delays the next plan.
