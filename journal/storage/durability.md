# Showing only what is durable

In 0.1.0 a device synced checkpoints after 30 to 60 s, and other writers' entries after 5 s. A power loss took back what it had
shown, and it issued the last pallet twice.

| Option | Result |
| --- | --- |
| Give the view only synced targets | Not built. Applying would wait for the sync, and local writes would still show early. |
| Publish at once for writes and the worker, and hide the view from clients until its sync ends | Chosen. At most two views wait, because a sync covers every earlier change. |

The cost was measured with `kumo bench merge`: 3 hubs, 24 devices, 32,000 merged operations, LAN links. The runs started alternately
and overlapped, on a machine with a load of 30 to 56. The new build had no LTO, and had other small changes. Its timings are noise.

| | 0.1.0 | Now |
| --- | --- | --- |
| Merge, s | 2.18, 0.95, 1.10 | 0.85, 2.19, 0.65 |
| CPU per device, s | 0.30, 0.28, 0.30 | 0.28, 0.38, 0.30 |
| Of that in the sync thread, ms | 2.9, 1.7, 2.0 | 6.9, 15.5, 5.0 |
| CPU per hub, s | 3.5, 3.6, 4.3 | 3.6, 4.5, 4.7 |
| Disk writes per device, MB | 8.23, 8.19, 8.20 | 8.26, 8.48, 8.40 |
| Write p99, ms | 150, 67, 65 | 126, 142, 36 |

For 200 single writes on one hub, a device syncs 200 times in place of once, and the hub 400 times in place of 200. 1,215 nodes on one disk
were not measured. That is where [the deferral had gained most](../replication/core-thread.md).

## Own writes that wait for lost data

Damage to a dependency left a device's saved writes staged. New writes neither counted nor followed them.

| Option | Result |
| --- | --- |
| Refuse writes until the dependency is back | One flipped bit would stop an offline device for days. |
| Save new writes as staged | The order is right, but a saved write is invisible, so the same stock can be issued repeatedly. |
| Show own staged writes in the node's own view | Chosen. That one tentative view is not causally closed, and both checkers had to learn that. The graph still stages the entries, so no peer and no checkpoint orders them early. |

## A lost end of the WAL

The last watermark is lost together with the end, which then looks like a torn write. A second file now has the synced position.
Syncing it with each commit would double the syncs, so it is only overwritten. It is exact after a crash or a clean stop. After a
power loss it lagged by the kernel's writeback delay, about 30 s, and damage confined to those last writes was not detected.

| Option | Result |
| --- | --- |
| Record the intended end in the same sync | Not built. A power loss during that sync then reports a loss that never happened. |
| Report every torn tail | Not built, for the same reason |
| Preallocate the WAL, so that any truncation shows | Not built. It changes the format, and misses zeroed or flipped bytes. |
| **Sync the record 1 s after an own write, if that is still unconfirmed** | Chosen. No reply waits for it, and it costs an offline writer at most one sync per second. |
| **After a reboot, take lost history as a sign that the WAL's end may be lost too** | Chosen. It can list a loss that did not happen, but only on a disk that has lost synced data. |

The last second cannot be closed without a second sync before each reply: the disk equals one whose sync never completed.

A report could also be lost on a full disk. The record of the loss did not fit, smaller records did, and they extended the WAL past the synced
end, which was the only evidence. Nothing is now appended before that record.

## A full disk

A timed backoff would still download a window of data per retry. Downloads therefore stop until a local probe file fits. With 256 KiB free on a
tmpfs and 100,000 entries to fetch, a device received 96 MB in 20 s before, and 420 bytes now. It caught up 0.5 s after space returned.

A full relay announces a site of its own, and a full hub a minority. Their peers then choose another route, with no new wire field.
