# Applying confirmed entries

## Problem

A device that stayed applies 240,000 operations to a view of a million rows. Its whole process may use 0.25 s of CPU and
64 MiB, and 20 MiB when idle. The same code takes several tiny checkpoints a second, and 500,000 operations a second on a
hub. Reads and local writes must never wait for it.

A prototype put the floor at 307 ms: decode 26, verify 36, intern keys 65, order 11, apply 15, sorted store reads 131,
commit 19. Reading keys in first-use order instead took 342 ms, so operations declare their keys.

## Structure

A batch of checkpoints is decoded and ordered, its keys are interned as slots and read in sorted order, and its entries run
over the slots. The changed rows become one immutable sorted **layer**. A published view is a list of layers over a store
snapshot, so publishing clones a few pointers and a small checkpoint commits nothing. Layers are flushed together: past
16 MiB, 2 s after a busy period, or after 5 minutes.

A persistent `BTreeMap` would also give immutable views, but the prototype's plain one already cost 436 ns per apply. It was
not tried.

- Values of up to 7 bytes, which most balances are, live in the slot.
- Both hashes of the digest are sums, so they cost two hashes per changed row and one per entry, and nothing to read.
- Receipts are rows of about 2 bytes per entry, keyed by log and index. History takes its outcomes from them too.
- A local write runs on the published view and adds its own layer. The worker publishes only a view that has all local
  writes. It adds late ones without the lock, and takes the lock only after being overtaken three times.

## Measurements

`view_benchmark merge` (an example of `kumo-microbench`) runs the engine alone on the standard workload, in a fresh process,
and checks the digest against a plain replay. Milliseconds of CPU to apply and flush, median and worst of three runs, on an
otherwise idle 32-core AMD EPYC guest. These used the custom view store of `journal/views/view-store.md`; the last column also
has that time's gains in the store and in ordering.

| Entries per checkpoint | First version | After the changes below |
| --- | --- | --- |
| 131,072 | 227, 253 | 205, 207 |
| 8,000 | 297, 344 | 232, 257 |
| 1,000 | 394, 555 | 329, 335 |
| 3 (80,000 checkpoints) | 1,322, 1,607 | 1,159, 1,237; 14 µs per checkpoint |
| 131,072, 64 processes at once | 389, 397 | 289, 294 |
| 8,000, 64 processes at once | 473, 496 | 357, 374 |

**The guess that the store would dominate was wrong.** With sorted reads, that store was under a tenth. The cost is cache misses,
spread over every stage, and it grows by 40 to 70% when all cores are busy, as they are with 1,215 processes.

Each change by itself, as medians of alternating or simultaneous runs on a machine with a load average of 55 to 125. Runs
there varied by up to a factor of two, so differences under 10% are not established.

| Change | 131,072 | 8,000 | 1,000 |
| --- | --- | --- | --- |
| Intern and execute 64 entries at a time, after loops of independent loads that fetch their buckets, slots and bytes; a linear-probing index instead of hashbrown, whose buckets cannot be fetched ahead | 404 to 304 | 533 to 371 | 953 to 777 |
| Skip the unflushed layers when the slot cache has all of their rows | 377 to 352 | 434 to 391 | 876 to 582 |
| Reuse the sorted order of the read for the layer, and merge large layers only while flushing | 352 to 326 | 391 to 335 | 582 to 577 |

Not adopted:

- Transparent huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) cut page faults from 11,700 to 3,400 and the time from
  345 to 297 ms, with no gain for checkpoints of 8,000. A process cannot set that for itself, and huge pages inflate idle RSS.
- Never returning memory to the system gave 307 ms, and 39 MiB when idle.

**The goal is missed when all cores are busy:** the engine alone needs 289 ms. The profile is flat: pack decoding 10%,
waiting for prefetches 7%, page faults 7%, ordering 8%, interning 6%, the ledger's rules 8%, finding payloads 4%. The next
large step is to go from a pack's dictionaries straight to slots, without rebuilding entry bytes; the order's hash would
then have to be defined over packs.

## On the paged store

The view store then became pages in `lsm-tree`. Side by side on the loaded machine, two runs each, apply and flush:

| Entries per checkpoint | Custom store | Pages |
| --- | --- | --- |
| 131,072 | 297 + 21, 241 + 13 | 316 + 93, 287 + 92 |
| 8,000 | 356 + 39, 354 + 44 | 525 + 117, 527 + 116 |
| 1,000 | 546 + 48, 433 + 39 | 766 + 103, 840 + 111 |

A few thousand keys touch most pages, so the numbers of batches and commits matter more. Two changes followed, timed with
1,000 entries per checkpoint as medians of three simultaneous runs, without the final flush:

- **The benchmark had hidden a bug by holding its clock still.** With 100 ms between checkpoints, as on a field link, the
  merge took 2,575 ms. "Busy" meant one batch of 1,024 entries, so the view counted as idle, dropped its cache and committed
  every 16,384 entries. It now means 512 entries in a second: 793 ms.
- A busy stream is applied at most every 100 ms, unless 65,536 entries wait or the view has unconfirmed entries of its own.
  With 2 ms between checkpoints, as on a LAN, that took the same 793 ms down to 297. Another writer's confirmed entry can
  appear 100 ms later for it.

Replaying 10.5 million entries into an empty view, flushes and compaction included, took 11.5 s of CPU on the loaded
machine: 910,000 a second.

## What only real processes showed

**Hubs executed the backlog two or three times, and published late.** They applied it as a loose tail on arrival, and again
in checkpoint order, and no checkpoint was published until that tail was done. With a quorum, 1,024 or more new unconfirmed
entries now stay out of the latest view while as many are confirmed each second; checkpoints are published on top of the
old tail. A hub's view thread went from 612 to 665 ms per merge to 263 to 471 ms, one loaded run each, with prefetching in both and the other two changes above in the second. The cost is that such
a batch appears up to a second later if confirmation stalls. Without a quorum nothing waits.

**An idle device kept 100 MiB.** Two causes:

- glibc raises its trim threshold to 64 MiB per thread after the first large free. The binary now fixes the thresholds at 4
  and 2 MiB, and the view thread calls `malloc_trim` 3 s after a large step. Anonymous memory after a merge fell to 8 MiB.
  A threshold of 1 MiB cost 25% more page faults.
- After 900,000 operations 33 MiB still stayed, because a snapshot candidate keeps its layers until the device builds it,
  minutes later. A flush now commits up to each live capture separately, and points the capture at the store.

With both, `kumo bench merge --confirmers 3 --devices 36 --missed-operations 0 --warmup-seconds 8` measured an idle device at
18 MiB instead of 99, and the peak of a device that stayed at 47 MiB instead of 137. The first run had the default warm-up.
A truck device still peaks at 116 to 137 MiB, above the goal of 64; that was not broken down.
