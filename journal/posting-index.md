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

## What failed

- **Inline rows, sort keys with a cached prefix, and one decoding less** changed 9.1 s to 8.7 s for 1.2 million entries. These were single
  runs under load, the second with debug assertions, so the gain is unproven. The profile is flat and looks like cache misses. The next step is to
  execute no plain movement, and to fold a row's postings only when a count or a decision needs the row.
- **Known outcomes do not make a replay exact.** The goods model now compares each row's postings with its balance, and found three gaps.
  A reversal depended on whether the view had collected an expired decision. History did not say that a removed writer's entry was also a
  duplicate. The replay lacked the requests of earlier rules.

## Not built

A device that has pruned its history still asks a hub. Its own site's postings are one key range of each run, which a hub could send. For
90 days that is about 15 MB, so a camp must download it once and share it.
