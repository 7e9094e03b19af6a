# Other paths from a pack to rows

The goal is 0.2 s of CPU for a whole device in a LAN merge. **It is missed**: on a loaded machine the view thread alone takes 0.31 s, down from 0.45 s
because the [flush](view-flush.md) is gone. No design below was adopted.

`view_benchmark merge` applies 240,000 operations to a view of 4.1 million, in 120 small batches or 4 large ones. Cells are CPU milliseconds, the median and
worst of three simultaneous runs at a load average near 200, then the peak MiB. Differences under 20% are noise.

| | Standard, small | Standard, large | Rich, small | Rich, large |
| --- | --- | --- | --- | --- |
| No page cache | 868, 911; 36 | 393, 445; 40 | 691, 873; 51 | 584, 611; 61 |
| Hot pages in memory, 12 MiB | 684, 719; 47 | 338, 381; 57 | 822, 825; 62 | 597, 603; 75 |
| Hot pages in memory, 64 MiB | 542, 761; 47 | 360, 410; 57 | 792, 898; 68 | 563, 588; 78 |
| 12 MiB, without page filters | 778, 835 | 378, 408 | 1,065, 1,081 | 582, 642 |
| 12 MiB, without the skip index | 859, 864 | 386, 451 | 835, 893 | 548, 676 |

- **Hot pages** are `experiments/view-store/page-cache.patch`, which now admits a page on its second read. Reading pages is 37% of the profile with small standard
  batches and 20% with rich ones. Only the former gains, and every case pays 11 MiB or more.
- **Filters and the skip index stay**, since each gains on one kind of data.
- **Resolved rows across batches** were already kept. With small batches, dropping them took 1,480 ms instead of 980 on standard data, and 1,350 instead of 660 to 920 on rich data.
  A budget of 64 MiB instead of 16 changed nothing (`--cache-mib`, two runs each).
- **Dictionaries resolved straight to slots** were not built. All of decoding is 12% of the profile with large batches, and interning about 4%. The order's hash,
  which 0.1.0 peers compare, needs each entry's bytes anyway.
- **One decompression** was not built: the view's is 4%.
