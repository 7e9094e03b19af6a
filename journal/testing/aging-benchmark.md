# The aging benchmark

`kumo bench bootstrap` had completed only 0.6 million operations, so flat cost was a claim. [Age](../../docs/performance/age.md) has the results of 72 million.
Everything here ran at a load of 50 to 230 on 32 cores. Byte counts are exact, and times vary severalfold.

## Faults of the benchmark

| Symptom | Cause | Change |
| --- | --- | --- |
| The first long run stopped at 65 million. | Process starts were signed with the four residents' keys, which used up a writer's quota of 32,768 logs. | 1,200 enrolled keys sign them. |
| A device had 145 MB after 240,000 starts, although its storage alone takes 11 MB. | Those were its own logs, which it keeps. The mapped program adds 28 MB, and each start decoded the table twice. | The same, and the first change below. |
| Lots never changed. | The generator took any history for four days. | It uses the real rate, and the clocks advance. |
| The setup of `bench merge --age-days 30` had confirmed 30 of 61 million after 18 minutes. | Nothing limited the writers. Their relay held 30 million unconfirmed entries, with 2.6 GB of memory, and coded them for a link that seemed slow. | A writer has at most three unconfirmed requests. All 61 million then took 17 minutes. |
| The final verification got a 503. | It read from the wiped hub, which was still fetching outcomes. | It reads from the others. |

The rest of that setup is a plain replay on one thread, at about 80,000 operations a second. The truck's backlog is signed on its result, so it stays.
The nodes' low-priority threads starved beside compilers. They were raised to nice 10 from 11 million operations on, and to 0 from 28 million.

## Memory grew with every operation

A device that was never restarted had 57 MiB of private memory at 9 million operations, and 176 MiB at 65 million. The guesses were its logs and its own receipts.
But 126 of an idle device's 147 MiB were 32,000 isolated pages of zeros. `strace` showed where they came from.

[Remapping large buffers](../merge/truck-merge.md#the-allocator) gives each its own mapping. mimalloc puts every such mapping 256 MiB after the previous one, and never frees the page map
of a range. That is 2 KiB for each buffer, until the addresses wrap at about 230 MB. The hubs of the 30-day merge had reached that.

| 20,000 buffers that grow to 1 MiB | Private memory | CPU |
| --- | --- | --- |
| Remapped | 80.3 MB | 0.50 s |
| Not remapped, which had cost a merge 12 MiB of peak memory | 0.3 MB | 0.02 s |
| **Remapped, with `MI_NO_ALIGNED_HINT`** | 0.3 MB | 0.67 s |

The kernel then reuses addresses. The define is in `.cargo/config.toml`, which a program that embeds a node does not read, so such a build does not remap.
A second long run had 60 to 77 MiB from 27 to 72 million, with no trend. At 2, 4 and 6 million operations, with 20,000 more logs each time, a device had 37, 57 and 64 MiB before, and 33, 35 and 40 after.
Those were two simultaneous runs, and the later build had other changes too. With one hub, it had 42 MiB at 27 million, against the long run's 100.

## Restart

| Change | Gain by itself |
| --- | --- |
| The scan for missing outcomes reads recent checkpoints, and no second chain state. | With 115,000 stored logs, the peak RSS of a start fell from 112 to 83 MiB, and its background CPU time from 1.4 to 0.8 s. |
| A segment is replayed in place. Each checkpoint had copied its paths through the table. | With the real rate's small checkpoints, opening took a median of 0.29 to 0.42 s and at most 1.5 s. It takes 0.15 to 0.21 s, and at most 0.61 s. Three runs of `many_logs` each. |

**The goal of 0.5 s is missed** after a kill. One restart took 73 ms of CPU time to open the storage, and 126 ms in the view for 34,870 entries. An idle view is
flushed once it would replay 300,000, which is 1.1 s for field data. A quarter of that budget would meet the goal. It was not built: it adds a flush to most merges,
and four times as many to a day whose flash writes already miss their goal. Fewer microseconds per entry would cost nothing elsewhere.

## A join from the camp

Two joins took 2.4 and 3.0 s of CPU time with few entries to replay. `perf` showed the core thread in `decode_pieces`: until a stored snapshot was installed, every step of
the replica compared it with the chain, and decoded all of its logs for that. A returning truck did the same. It now compares once for each length of the chain.
In the same two short runs, joins with 60,000 logs took 0.73 and 0.60 s of CPU time before, and 0.53 and 0.41 s after.

**The goal of 2 s was met in few runs.** The steps follow each other. In the fastest join with over a million rows, the resident built its snapshot in 0.53 s,
the transfer took 0.27 s more, and the installation 0.34 s. Under load the build took up to 3 s. In the slowest, the hubs' newest certified snapshot was
226,000 entries old, because they were still building the next.

## Flash writes

`strace` shows two syncs per second on a following device, one for each message of its relay. Each writes 2.4 kB of history and the record of its end.

| Part | GB a day |
| --- | --- |
| Checkpoints and packs | 0.41 |
| The history's last page, again | 0.71 |
| The page of `integrity/synced-end` | 0.71 |
| The rest | 0.09 |

**The goal of 1 GB is missed,** and the first two rows alone exceed it.

| Option | Result |
| --- | --- |
| A message every 5 s, as on a thin link | 0.60 GB, measured with `--links bgan`. Other camps' issues would be up to 5 s late on every device. |
| Defer the sync while nobody reads | [Built and withdrawn](../merge/following.md). |
| No synced end for history alone | By arithmetic 1.2 GB. A device would not notice that damage had taken checkpoints that it had shown. |

## Not flat

- A wiped hub votes only once it has all history.
- A wiped hub that becomes the leader cannot reconcile counts until it has the old outcomes. At 64 million that took about 6 minutes.
- Building a snapshot decodes a second table of logs, for a moment.
