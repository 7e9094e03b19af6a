# What the merge costs a tablet

## Problem

A truck device should need 96 MiB, 30 MB of disk writes and 2 s of CPU for the daily check, and a camp device 0.3 s. All four goals are **still missed**.

Every figure is from one run of a `--profile fast` build, or of a release build in the first row, at a load average of 110 to 170. Wall times are
therefore upper bounds. Other work lies between the builds, so only [the profiles](#changes) show a change's own gain.

| Daily check with `--tablet` | Merge, s | RSS, MiB: median; relay | Disk, MB | CPU, s: mean; relay |
| --- | --- | --- | --- | --- |
| Standard, before | 38.9 | 115; 186 | 32.4 | 2.5; 10.0, without the reconciles, which had not arrived |
| Standard, after | 29.8 | 112; 177 | 30.7 | 2.9; 10.2 |
| Rich, with the first two changes | 63.4 | not computed; 223 | 107 | 4.1; 20.8 |

On standard data that is 1.08 times the 27.5 s of an unlimited merge on an idle machine. On rich data the relay is the limit: 20.8 s of CPU take 42 s
on half a core, and it used its whole share for most of the download.

## Memory

A wrapper of the allocator sampled the stacks of live blocks. Sizes are MiB of capacity, of which a growing vector has not touched all.

| A truck device, before the changes | At 1 s | Executing the crew's entries | After the installation | Its relay at 1 s; at 16 s |
| --- | --- | --- | --- | --- |
| Unconfirmed entries, decoded and encoded | 18 | 31 | 31 | 27; 32 |
| The window of its sync group, with undo records | 40 | | | 50; 0 |
| The unrecorded prefix: rows, and the executor's table | | 29 | 8 | 0; 10 |
| Confirmed rows: cache and unflushed layers | 3 | 3 | 33 | 3; 3 |
| Codec models and the row decoder | | | | 14; 40 |
| QUIC endpoints; messages for 29 peers | | | | 39 and 13; 4 |
| Whole live heap | 63 | 75 | 79 | 156; 104 |
| Private pages | 72 | 81 | 99 | 164; 145 |
| Pages of the executable | 31 | 31 | 31 | 31 |

With this design, a device's floor is about 95 MiB: executable, entries, one execution of them, and the confirmed rows. The relay's is 135 with its codecs.
Reaching 96 there needs smaller models and entries that are executed from their columns, as well as a smaller executable, whose code has 34 MB.

**Wrong guess:** that an idle device's 20 to 66 MiB of private pages, for 3 MiB of live blocks, were zstd's contexts in glibc's heap. Those have 2 MiB.
A walk of mimalloc's heap found 250 to 400 nearly empty pages, with the most resident bytes in the classes of 8 to 64 KiB.

| Private MiB of two idle devices, with zstd on the Rust allocator | | Kept |
| --- | --- | --- |
| No other change | 28, 22 | No |
| Every thread forces its collections | 36, 21 | No |
| Also no retained full pages, and commit on demand | 36, 19 | No |

## CPU

Milliseconds in `perf`, as the mean of five truck devices and of three camp devices, before the changes. The heap sampler was active too.

| | Truck | Camp |
| --- | --- | --- |
| View thread | 1,700 | 1,360 |
| Of that, executing the tail without records, which a fresh view needs | at least 670 | |
| Of that, 30,000 reconciled rows | 260 | about 250 |
| Core thread | 560 | 430 |
| Flush thread, which stages the snapshot on a truck device | 440 | 140 |
| Network, and on a camp device the benchmark's requests | 280 | 720 |

Applying one merge takes 350 to 520 ms in large batches, which already exceeds a camp device's goal. That profile is flat: the rules with their decoding 12%,
the rows of idempotency keys 6%, declaring keys 5%, LZ4 5% and rebuilding entries 4%. Without keys, `view_benchmark rules --unconfirmed` took 980 to 1,180 ms under rules 5
and 1,150 to 1,160 under rules 2, so the rules are not what doubled the view's time since the preview. The rest is probably the reconciles, the keys and the compressed pages.

## Changes

| Change | Its own samples on a truck device, ms | Kept |
| --- | --- | --- |
| A reconcile declares its rows, instead of reading one page per line | 260 to 20; batch reads did not grow | Yes |
| Value columns are joined with copies of a fixed size | 120 to 106, within the noise | Yes |
| A fast-forward examines only staged entries again | 126 to 0, on the core thread | Yes |

The next table has `view_benchmark merge` with 205 small batches. All variants ran at once on each of three cores.

| Page, KiB | The library's cache, MiB | Mean CPU, ms | Peak MiB | Store, MB |
| --- | --- | --- | --- | --- |
| **8** | **0.25** | 640 | 43 | 7.0 |
| 8 | 4 | 656 | 49 | 7.0 |
| 8 | 8 | 601 | 52 | 7.0 |
| 4 | 4 | 649 | 50 | 9.0 |
| 2 | 4 | 660 | 49 | 10.0 |

**Wrong guess:** that a cache or smaller pages would remove the time of page reads. Keeping 16 recent pages per generation showed no clear gain either.

A row cache of 4 MiB instead of 16 saved 8.5 MiB, and cost 2% with large batches and 6% with small ones. It therefore shrinks only beside a long tail,
where memory is scarce.

## Disk

By the sizes of the files, a truck device's 31 MB are 19 for the view, 6.2 of snapshot chunks and 3.2 of history; the rest is mostly the WAL. Rows are
[stored twice](../views/snapshot-installation.md#left). Nothing was tried.

## The first late write after a crew's merge

It executed the whole tail, which had no undo records. An idle view without a quorum now does that in advance, if the records are likely to fit its window, which means up to
about 210,000 entries. In the test, the late write then executes 1 entry instead of the whole tail. The price is one execution, and the memory of a crew that wrote together. A late write within the
first 4 s, or into a longer tail, still executes everything.

In `kumo bench tail late`, on the loaded machine, one late write took 32 to 73 ms, and 8,000 took 298 to 435 ms.
