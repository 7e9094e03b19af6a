# Counting bytes, and views in bundles

A model measured these on real processes on a busy machine, one run each, with links shaped on loopback.

| Case | Release 0.4.0 | Now |
| --- | --- | --- |
| A new device, after 500 writes of 45 kB to 5 keys | Not ready after 10.7 MB | 0.27 MB |
| A tablet's disk, after 3,000 such writes and 70,000 movements | 136 MB | 37 MB |
| A file that starts a wiped tablet, after 600,000 movements | 1.5 MB, only from a hub | 31 kB, from a tablet |

## Which checkpoints are candidates

Hubs must build the same snapshots, and a checkpoint has no running total of bytes.

| Option | Result |
| --- | --- |
| A total in the chain state | Not built. It changes the manifest, so old and new hubs would certify nothing together. |
| A total in each hub's memory | Not built. It differs after a restart or a fast-forward. |
| A smaller interval of entries for a checkpoint of large ones | Not built. If large and small entries alternate, the large ones can miss every multiple. |
| Select by the checkpoint's hash | Not built. The gaps are exponentially distributed, so 5% exceed three intervals. |
| Compare the checkpoint's share of 2 MiB with the fraction of its index times the golden ratio | Chosen. It needs no state, and a test finds no gap above 8 intervals in five periodic patterns. |

Only bytes above 128 per entry count, so ordinary traffic has the candidates of 0.4.0. A hub builds the last of those first, because old hubs sign no others.

That left deletions, which are small entries. After 1,200 writes of 20 kB to 200 keys, and their deletion, a new device still took 5.3 MB for an empty view. Only execution
knows what a deletion frees, and hubs execute in different batches. The view therefore samples 16 deleted rows per change, and after 2 MiB every checkpoint is a
candidate until one is certified. That device now takes 21 kB. Overwriting large values with small ones does not count.

## Pruning

A limit on the history's files would break the promise of 100,000 entries where each has its own checkpoint, whose header and certificate are many times its size.
The limit of 32 MiB therefore omits 512 bytes per checkpoint. A device prunes only what its view's store has, and a few overwritten rows never filled the
memory that triggers a flush, so excess bytes also count as replay cost.

## Bundles

The importer takes a view only if it cannot replay, since a replay also gives it receipts and history. So no import that worked before changes.
A hub's default bundle stays a backup without a view: a device could skip the replay, but a spare machine that imports it for a restore must not.

The installation of a download waits for the outcomes of the device's own skipped writes, without limit if it has no link. That is the usual state of a courier's
site, so an import does not wait. It also stores no checkpoints from before the view, whose outcomes only a hub could supply.

A device with unconfirmed entries of retired logs cannot take a view without a hub, since the snapshot does not say which of them are confirmed. The import refuses it, and names the hub's export.
