# Installing a snapshot while it downloads

## Problem

After the last byte, a device synced every chunk, and then its view thread wrote and synced every row. At full size on rich data,
4.8 s passed between storing the snapshot and installing it.

## Options

Only the last was built.

| Option | Objection |
| --- | --- |
| The view reads the chunks, so that rows are stored once | A lookup decompresses a whole chunk, and each batch touches all of them |
| Commit each part to a hidden generation of the view store | Several syncs per part, and compaction and recovery must know of that generation |
| A second store directory | A new disk layout |
| One job holds an open ingestion, and gets each chunk as it is stored | The old view cannot flush meanwhile. It has no new checkpoints, and anything that needs the store cancels the job. |

Chunks are now requested in key order instead of hash order. The job also syncs each chunk, once, and its table every 8 MiB. The view hash is
checked before the commit, so a missing part only causes the ordinary installation.

## Results

Seconds from storing the snapshot to its installation, over 30 truck devices. The two runs differ in data and file system, and the load average
was 200 to 350, so they do not isolate the gain.

| Run | First device | Last device |
| --- | --- | --- |
| Before; rich, 1.28 million rows, tmpfs | 1.8 | 24.6 |
| After; standard, 1.0 million rows, disk | 1.2 | 5.7 |

In the second run, the last device's chain took 5.3 of those seconds to move to the snapshot, and the last installation ended 0.4 s later. A truck device
wrote 43.8 MB, against a goal of 30, and a device that stayed wrote 16.5 MB.

## Left

Rows are still stored twice, as chunks and in the view store; on rich data the chunks are 13 of the 102 MB that a truck device writes. The view thread waits for the final commit. The checkpoints after the snapshot are
requested and applied only once it is stored, since they need all of its rows.
