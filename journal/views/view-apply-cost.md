# Other paths from a pack to rows

## First attempts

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

## On real checkpoints

The benchmark's generated entries lacked the fields that rules version 2 records, so it now replays a hub's history after a full-size field merge:
about 180 small batches, or all at once in large ones.

Runs in sequence varied by 50% even on an idle guest. So all variants run at the same time on each of 8 cores, and a cell is the mean CPU time in ms.
Only the figures of one row compare.

| Change, alone | Standard, small | Standard, large | Rich, small | Rich, large | Kept |
| --- | --- | --- | --- | --- | --- |
| A rewritten value reuses its space, and keys are compared inline | 450 to 433 | 292 to 280 | 672 to 641 | 439 to 416 | Yes; 6 to 7 MiB less |
| Layer filters, a linear merge of layers, and UTF-8 and UUID checks by words; timed together | 394 to 380 | 276 to 267 | 475 to 447 | 371 to 352 | Yes |
| Two [deltas](view-flush.md#deltas) to search | 433 to 500 | 280 to 302 | | | Yes, for the flush |
| Hot pages in memory, 10 MiB | 433 to 382 | 280 to 279 | 641 to 627 | 416 to 418 | No; 4 to 14 MiB more |
| Pages of 4 KiB | 500 to 532 | 302 to 318 | | | No |
| Batches of 16,384 entries, with hot pages | 438 to 435 | 305 to 351 | 627 to 624 | 418 to 462 | No; up to 9 MiB less |
| One pass in log order that hashes, parses and declares each entry | 564 to 553 | 379 to 411 | 671 to 633 | 507 to 498 | No |

The last row is `experiments/view-apply/log-order.patch`. Its second figures also have the linear merge and the word checks, which explain their gains.
**Wrong guess:** that reading the entries in sequence would pay. Scattering the results into the merged order costs as much.

Removing each earlier optimization showed that all still gain:

| Without | Standard, small | Standard, large | Rich, small | Rich, large |
| --- | --- | --- | --- | --- |
| Nothing | 447 | 294 | 507 | 373 |
| The slot table's prefetches | 539 | 388 | 579 | 429 |
| Only the guess of a key's slot | 462 | 307 | 522 | 387 |
| Sorting by 8-byte chunks | 476 | 333 | 523 | 386 |
| Skipping the layers that the slot cache covers | 471 | 299 | 518 | 381 |
| Inline key comparison | 451 | 296 | 513 | 380 |

## The roofline

Bandwidth is no limit. A merge hashes under 10 MB, reads 40 MB of pages and touches 30 MB of new memory, which is about 40 ms. The limit is instructions:
`callgrind` counts 8,000 per operation with small batches, and no function has more than 8%.

| Stage, large standard batches | ms, from a profile |
| --- | --- |
| Decompress | 7 |
| Rebuild entries from columns | 48 |
| Order | 32 |
| Hash entries | 25 |
| Declare and intern keys | 48 |
| Sort keys and read rows | 52 |
| Run the rules | 75 |
| Hash changed rows; build layers and receipts | 28 |
| Page faults | 25 |

One decompression would save the first row, and dictionaries resolved to slots at most the fifth: a sixth together, so neither was built. The rules, the order,
the two hashes that peers compare and the entry bytes that those need are 60% by themselves. **The goal of 0.2 s for a whole device is below that
sum plus the other threads' 0.1 s.** It needs a digest over packs and rules that read columns, which is a new protocol.

## Why the small merge had become slower than 0.1.0

| Cause | Evidence |
| --- | --- |
| The truck uploaded through the one device that stayed, whose link answered before a hub's | In 2 of 3 runs that device verified signatures and completed packs: 150 to 260 ms in compute threads, and 70 to 310 ms more in the core thread |
| Rules version 2 rewrite a 66-byte row for each inflow | 6 MB of dead values per merge, and about 40% of a tail's entries have changed inputs in a reorder |
| Layers were merged when idle, and the whole view was then flushed anyway | 53 and 90 ms |

In that configuration the one device also serves all of the benchmark's 128 requests per second, which cost 0.1 to 0.3 s in either release.

Before those fixes, on 32 cores in two alternating runs, the device merged in 1.09 and 1.29 s with 1.00 and 1.07 CPU seconds. On 0.1.0 it took
0.75 and 0.85 s, with 0.66 and 0.67.

**With those three fixed it is still slower.** 34 processes on 8 cores, alternately:

| | Now | 0.1.0 |
| --- | --- | --- |
| The backlog is confirmed, s | 1.24, 1.45, 1.42 | 0.75, 1.01, 1.06 |
| The device that stayed has merged, s | 2.15, 1.65, 2.48 | 0.97, 1.70, 1.39 |
| Its CPU, s | 0.53, 0.63, 0.68 | 0.42, 0.50, 0.50 |
| Of that, view and flush | 0.31, 0.32, 0.33 | 0.27, 0.30, 0.30 |
| A truck device's CPU, s | 0.52, 0.58, 0.61 | 0.39, 0.45, 0.45 |

The rest of the device's time follows the merge's length, through those requests. The later confirmation was not traced.
