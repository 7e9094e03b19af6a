# One index for cards, reports and the reconciler

**Problem.** All three scanned history. After the truck merge, the nodes were busy for another 42 s while the leader reconciled 30,000
rows, and its RSS reached 411 MiB. A card took 1.4 s at 11.5 million entries, and a site's report over rules 4 history 15 s at one million.

## Options

Only the first and the last were built.

| Option | Result |
| --- | --- |
| Entries in 63 buckets by site, replayed for each request | The earlier design. It grows with age, and the reconciler did not use it. |
| The view stores each entry's effects | Adds writes to the merge, and a hub that refills its history executes nothing. |
| Buckets, with each site's rows at intervals | A monthly report would still execute 350,000 entries. |
| Postings in the view's LSM library | It has no merge operator, so nearly every posting would be its own record. |
| **One replay of all stock entries, into sorted runs that are merged** | Chosen |

The replay has every row that a posting depends on. That deleted the scopes with which a card of earlier rules guessed the entries that it
needed. A reader builds the missing runs in memory with the same code, so a damaged file or a device needs no second path.

## Results

The truck merge with 9.36 million missed operations, three alternating runs of release builds on an idle machine. The second build also
has other changes. Figures without a range are from the first run.

| | Scan | Index |
| --- | --- | --- |
| From the merge until every node is idle, of which 7 s detect that | 42 s | 19 s |
| A hub's peak RSS | 411 MiB | 211 MiB |
| A hub's CPU | 19.3 s | 15.4 s |
| Setup of the benchmark | 51 to 57 s | 95 to 99 s |

**The cost is the replay:** about 7 µs per entry on a heavily loaded machine, which is more than applying it. That is negligible at 28 writes a
second, but competes for cores at 100,000. The index takes 14 bytes per stock operation, against 11.7 before.

## The cost of the replay

The benchmark's setup waits until the hubs are idle, and so for the index. In one run on a loaded machine, the index took 88 s after the last
write, and fair admission was not among the core thread's top functions.

Rebuilding the index of 6.9 million entries, in the `fast` profile. Each line is one run at a load of 44 to 70. A repetition of the second at
a load of 173 took 30.7 s.

| Build | CPU, s | Index, MB | Peak RSS, MiB |
| --- | --- | --- | --- |
| Before | 36.3 | 139 | 199 |
| **Prefetched rows and postings, and seeks that skip records by their shared length** | 26.8 | 139 | 202 |
| The same with zstd level -1 | 29.7 | 158 | 201 |
| The same with batches of 2^18 entries | 26.9 | 135 | 256 |

The two changes of the second line were not timed apart. The rest is flat: executing 29%, reading history and interning keys 24%, merging
18%, sorting and loading rows 15%, and writing 13%. So executing no plain movement would save under a third. Threads for reading and merging would nearly
halve the wall time, but save no CPU time, and were not built. **At 3.9 µs per entry, 15 hubs on 32 cores cannot index 250,000 operations a
second beside their other work.** That needs the postings from the view's own execution.

After a merge, the leader planned twice: 3.3 s for the rows that had been quiet for 5 s, and 10.3 s for the others, on a loaded machine. Each
plan decompresses most of the index. The first now takes all rows of the merge. In one run each, planning fell from 16.3 to 7.2 s, and the time
until every node was idle from 24 to 12 s. But the load fell too, from about 200 to 100, so only the saved pass is certain.

## What failed

- **Inline rows, sort keys with a cached prefix, and one decoding less** changed 9.1 s to 8.7 s for 1.2 million entries. These were single
  runs under load, the second with debug assertions, so the gain is unproven. The profile is flat and looks like cache misses.
- **Known outcomes do not make a replay exact.** The goods model now compares each row's postings with its balance, and found three gaps.
  A reversal depended on whether the view had collected an expired decision. History did not say that a removed writer's entry was also a
  duplicate. The replay lacked the requests of earlier rules.

## Not built

A device that has pruned its history still asks a hub. Its own site's postings are one key range of each run, which a hub could send. For
90 days that is about 15 MB, so a camp must download it once and share it.

## Postings from the view's execution

Also not built. The CPU time of one hub in `kumo bench throughput --confirmers 1 --devices 1 --operations 2000000`, in the `fast` profile at a load of about 200:

| Thread | µs per operation | Its largest parts |
| --- | --- | --- |
| The index, and the leader's search for flagged rows | 5.4 | No function above 6% |
| View | 3.4 | Decompressing pages 13%, the rules 8% |
| Jobs | 1.6 | Building snapshots |
| Verifying and packing | 0.8 | |
| Core | 0.7 | |
| Flushes, syncs and network | 0.9 | |

The index is 40% of a hub's CPU time, and the preview had none. Executing and loading rows are 44% of the index, so taking the postings from the view would save under
a fifth of a hub's time. The replay would have to stay for a hub that refills its history, for a damaged file and for earlier rules, and the two sources would have to agree on the
replay's own rows. Pausing the index under load would raise the measured throughput, but only by moving its work past the end of the measurement.

In the daily check, a hub's 14.3 s of CPU time have no single cause: index and reconciler 3.3, jobs 2.6, codecs and verification 2.4, network and HTTP 2.1, core 1.9, view 1.3
and syncs 0.6. That is one run at a load of 15.
