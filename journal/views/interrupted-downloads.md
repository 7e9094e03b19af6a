# Interrupted downloads and full disks

Three stalls had one theme: what a node did about disk space was held in memory, or noticed only once.

## A restart discarded a download

A new device that restarted after each 60% of a snapshot had no view after receiving 2.4 snapshots. The chunks were on disk,
but the manifest of the target was not, so each process began the newest snapshot, which shared almost no chunk.

| Option | Result |
| --- | --- |
| Rely on shared chunks | Fails whenever the rows change everywhere, as they do between two days of field work. |
| A manifest file beside the chunks | Needs two syncs on the core thread, or a job, before the first request. |
| A record in the write-ahead log | Chosen. It joins the next group commit, and delays no request. |

A hub kept a replaced snapshot for only 30 minutes after its last request, and not across its own restart. A longer timeout would still have
failed at another hub. The device now names its target in its [base report](snapshot-rows.md#which-base), which every hub already stores.

## Abandoned chunks filled the disk

Chunks were removed only after a commit, which the full disk prevented. A node now has at most one download target, and removes
every chunk that no known snapshot uses at its start and whenever that target changes. Removing the partial download when the
disk is full was rejected: a device whose disk is too small would download the same megabytes for ever on a metered link.

Chunk files also stop at a reserve of free space, so that a clerk can write while a snapshot does not fit. The existing backoff
needs no change: its probe doubles until it exceeds the free space, and downloads then stay paused.

A fixed reserve of 4 MiB was wrong. Once rules 5 had shrunk the reproduction's snapshot to 0.29 MB and its disk to 1.43 MB, the device
stored no chunk at all. Chunks now leave as much free as they take, up to 4 MiB. A share of the disk's capacity was rejected, since a large
disk that other files have nearly filled would again refuse a small snapshot.

The installation then took the reserve: the view is three times the size of its chunks, and left 53 kB free. It now stops at the reserve too,
unless the node has no usable view. Such a disk is too small for both, and local writes come first.

## A leader with a full disk blocked a healthy majority

The leader resigned only after it had refused a peer's batch. With downloads paused it requested none, so it refused none, and
stayed in office. It now fails every proposal while its probe finds the disk full, unless it is the only confirmer. Resigning only
when idle was rejected, because under load a leader is never idle. The cost: if every hub has less than 1 MiB free, none leads.

## A partial chunk after a restart

A row stream continued within a chunk after a lost link, but only from memory. A new device that restarted after every 350 kB had no view of 750 kB after 2.1 MB.

| Option | Result |
| --- | --- |
| Smaller chunks | Not built. Their boundaries are part of every certified snapshot. |
| Store the encoded pieces | Not built. A later process would have to decode the stream from its start, for the model. |
| **Store the decoded rows of the incomplete chunk** | Chosen. The same device had its view after 874 kB. A chunk has up to 16 pieces, so rewriting the file is cheap, and one that arrives within 2 s is never written. |
