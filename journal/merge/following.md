# Following the fleet cheaply

## Problem

The fleet writes 28 operations per second all day. Since [every change is synced before it is shown](../storage/durability.md), a device synced each of its two
messages per second, and a hub each entry. No benchmark showed that cost, so `kumo bench follow` was added. A wake-up is one placement of any thread on a core.

Idle 8-core guest, ext4 with no journal, 45,000 rows, one run of 20 s each:

| | A device's wake-ups per second | Of those: sync, network, core, view | A hub's writes, GB a day | Confirmation p50, p99, ms |
| --- | --- | --- | --- | --- |
| 0.1.0, which showed unsynced data | 14.4 | 0, 6.1, 4.9, 3.5 | 5.9 | 104, 194 |
| A sync per change | 31.0 | 11.2, 6.6, 7.2, 6.1 | 17.7 | 106, 199 |
| No wake-up for a hidden view, or to free a small replaced one | 28.8 | 11.0, 7.7, 5.9, 4.4 | 17.8 | 107, 197 |
| Presence reports and hub queries, which arrived meanwhile; beside another benchmark | 33.1 | 11.8, 8.5, 8.0, 4.8 | 17.8 | 105, 195 |
| Deferred syncs; beside a compiler | 19.4 | 2.2, 8.4, 5.6, 3.1 | 7.0 | 106, 198 |
| And replacing a link's obsolete timer; beside a compiler | 15.3 | 2.1, 5.1, 5.4, 2.8 | 5.9 | 110, 202 |

Each row includes the changes above it. **Only the timer is in the product**, so both goals, 15 wake-ups and 5 GB, are missed. The third row's change
left together with the deferral, though it does not depend on it.

## Options

| Option | Result |
| --- | --- |
| Fewer messages or checkpoints | Not built. Views would be staler, or confirmation slower. |
| Defer every sync, as 0.1.0 did | Not built. A view waits for its sync, so it would be staler by the delay. |
| Direct writes of 512 bytes | Not built. They lower the count of bytes, but flash still programs a page. |
| Defer only while nobody reads | Built, then [withdrawn](../../experiments/deferred-syncs/README.md). A request starts the sync and waits for it. |

A device deferred up to 32 KiB for 5 s, and a hub until its next vote. Nothing unsynced was shown, but two costs were judged too high. A device that loses power and
starts offline lacks up to 5 s of confirmed issues that it had received. And a request waits only 0.1 s for the sync, so the first read from a slow disk can be 5 s stale.

## What failed

- The first version counted every unanswered request as a reader. The server of hub queries always has one, so nothing was deferred on real processes,
  while the unit tests and the simulator passed. Only the benchmark showed it.
- `strace` showed four timer wake-ups per second on a device's only link. A message postpones the link's deadline, but the timer stayed, and tokio's wheel wakes twice
  for each. `Sleep::reset` to a later time is lazy, so the timer is now replaced.

## What is left

Even with deferral, a hub syncs two files per checkpoint, 5.5 times per second. Two pages each are 3.9 GB a day, and the data itself is 2 GB: 13 kB/s of WAL and 10 kB/s of history.
Reaching 5 GB also needs a vote that does not wait for the history's sync, which changes how the WAL is recovered.

A sync wakes its thread 5.5 times on this file system, so two syncs per second take 11 of a device's 15 wake-ups. Preallocated segments would spare the inode's write; they were not tried.
