# The latency of a local write during the merge

On an idle machine, a camp device's write takes 33 ms at p99 during the truck merge, against 10 ms in the 0.2.0 preview. The goal of 10 ms is
**not met**, and only part of the cause is known. The runs below shared a machine with a load of 70 to 170, on which one bare `fdatasync`
took 12 ms at p99. They therefore count CPU time, bytes and syncs.

| Suspect | Evidence | Verdict |
| --- | --- | --- |
| Long steps of the core thread | In 30 s of `perf` samples of four devices, it never ran for 5 ms without sleeping. | No |
| Issuing the key waits for a sync | A change that sent that reply at once gained nothing: it already was. The change was reverted. | No, a wrong guess |
| The boot marker | 5% of the time of the core threads' slow writes | No |
| The second, serial fsync | See below. | A factor of about 1.5 |
| Other nodes' writes to the shared disk | The 30 truck devices flush 1.1 GB of view rows. | Likely, but not shown |
| The benchmark's own process | One of its threads ran for 157 ms without sleeping, mostly to free memory. | Possible |

On an idle machine, with 2 million missed operations, a write took 2.6 ms at p50 and 12.8 at p99 on the disk, and 2.0 and 9.1 ms on a tmpfs, in one run each. Reads
took 4.3 ms at p99 in both. The disk thus explains less than a third of that p99, and the rest is not attributed.

With 50 ms added to each `fdatasync` of the devices' sync threads, the latency counts the syncs that a write waits for. These are single,
simultaneous runs with 6 camp devices.

| Version | p50, ms | p99, ms |
| --- | --- | --- |
| The preview: history, then WAL | 142 | 277 |
| History, WAL, then mirror | 224 | 379 |

A write waits for the rest of the running sync, and then for up to three calls of its own.

| Option | Result |
| --- | --- |
| Sync the history and the WAL in parallel | Two appends took 1.4 ms at p50 and 7.1 at p90, against 1.0 and 8.0 in series. Not built, although a disk with a long round trip should gain. |
| Preallocate the WAL, so that its fsync writes no inode | 0.44 ms against 0.55 at p50, and 11.1 against 12.6 at p99. Not built. |
| Sync the mirror in parallel with the WAL | Not built. Its slot could then not state that the WAL is durable, so a loss of the last write would look like a torn one. |
| Skip the mirror's fsync if a sync has no own write | Not built. Damage to the last checkpoints that a device has shown would go unnoticed. |

## Disk writes of a truck device

Of 48 MB in the full merge, the view's flush thread wrote 36, the sync thread 0.7 and the core thread 11.5. By the files' sizes, the last
divides into 6.2 MB of snapshot chunks, 3.5 of history and about 2 of WAL.
