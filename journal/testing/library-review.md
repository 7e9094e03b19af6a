# Review of the trusted libraries

The simulator replaces the disk, TLS and the view store, so it cannot find a wrong assumption about them. A model that
wrote none of the code read each use against the library's source, at the versions in `Cargo.lock`. Nothing here was tested
on a failing device.

## One mismatch: opening after a failed fsync

Opening read the unsynced tail, synced it, and took it for durable. That is right after a crash. After a failed `fsync`,
Linux can keep the pages cached and mark them clean, so the second sync succeeds and writes nothing. Later writes would
be acknowledged behind a hole that appears at the next eviction or reboot. `MemoryFileSystem` keeps the changes of a failed
sync pending, which is why no simulation found it.

| Option | Result |
| --- | --- |
| Tell the operator to reboot | The documents did, but the error message said "restart". |
| Drop the file's cached pages when the sync fails (`POSIX_FADV_DONTNEED`) | **Chosen.** It runs only on the error path. The next process reads the medium and finds a torn tail. The kernel may ignore the advice, so the documents still recommend a reboot. |
| Rewrite the bytes after the watermark when opening | Needs no help from the kernel. Not built. |

## What matched

| Library | Assumption | In the source |
| --- | --- | --- |
| `lsm-tree` 3.1.14 | An ingestion is atomic and durable. | It syncs each table and its directory, then the version file, then replaces `current` by a synced rename. |
| | Damage is an error. | Every block read checks an XXH3-128. `verify_table_list` checks the version file. |
| | Sequence numbers grow across restarts. | `get_highest_seqno` includes an ingested table's global number. |
| | A failed commit leaves a usable store. | Not if it fails after the rename: `UnfinishedTables` then removes tables that `current` names. A restart before the next commit finds the store corrupt and rebuilds it, which costs only time. |
| `rustls` 0.23.49 | The handshake proves the peer's key. | Both verifiers call `verify_tls13_signature_with_raw_key`, and accept only an Ed25519 key that is not of small order. TLS 1.2 is off. |
| | No session is resumed. | The client's resumption, the server's session storage and its tickets are off. |
| | Another database learns nothing. | Its ALPN name is refused before the server sends its key. A client that offers no ALPN name is refused only after the handshake, so it learns the public key. |
| | An unknown key gets no data. | The tag in the ALPN name is cleartext and no credential. The replica sends such a key an empty status, and no genesis record. |
| `ed25519-dalek` 3.0.0 | Peers agree on a writer's signature. | Only `verify_strict` checks those. |
| | Peers agree on a certificate. | `verify_batch` derives its coefficients from the input, so it is deterministic. It accepts more than `verify_strict` only for signatures that the signer crafted, and signers are confirmers. It accepts an empty list; the caller first requires a majority of distinct signers. |
| `zstd` 0.14.6 | Decompression is bounded. | There are two calls, neither streaming. A pack's chunks fill a buffer of at most 21 MiB, and a snapshot chunk's columns at most 16 MiB. Both limits are checked before allocating. |

| File | Order of syncs |
| --- | --- |
| WAL, history | The history's file and directory, then the WAL's. A directory is synced whenever it has a new segment, and when opening. |
| Blobs, backfilled history, identity, token, settings, bundles | A temporary file, its sync, a rename, the directory's sync. |
| Snapshot | Each chunk is read back and synced, then the directory, then the manifest as a blob. |
| Data directory | `init` syncs it and its parent, and each start syncs it again. If `init` also created the parent's ancestors, they are not synced. |
| Address file, boot marker | No sync. Both are checksummed, and may be lost. That was [wrong for the address file](../bugs/outages-1.md). |

## Changes from 6f356e4 to 6247aba

The diff was read for new uses of these libraries, again by a model that wrote none of it. There was no mismatch. The uses of
`rustls` and `ed25519-dalek` are unchanged: jobs on other threads call the same verification, and a member update reuses the
check of a snapshot's epoch proofs.

| Change | In the source |
| --- | --- |
| `lsm-tree`: partitioned filters and indexes | Ingestion and compaction both apply the setting. A partition is read through the checksummed block reader, and its error is returned. No test had a second filter partition; `view_store.rs` now has. |
| `lsm-tree`: no LZ4 | The checksum covers the stored bytes either way. |
| `lsm-tree`: a level-0 threshold of 1 | It changes only the levels' scores and target sizes. |
| `zstd`: other levels, no default features | A chunk's hash covers its uncompressed columns, so the level cannot split peers. The decoders of legacy formats are gone. Joining key columns allocates at most their decompressed size. |
| A removed WAL segment is closed on another thread | Its removal, and the order of syncs, are unchanged. |
| `prefetch-index`, `sched_setattr` | A prefetch never dereferences its address. The call's failure costs only latency. |
| `mimalloc` | Only its Rust wrappers were read, not the allocator. |

## Changes after 6247aba

Again read by a model that wrote none of the code, this time with the allocator's C source. There was no mismatch that affects
durability.

| Library | Assumption | In the source |
| --- | --- | --- |
| `mimalloc` 3.7.3 | `collect` may run on any thread at any time. | It frees the calling thread's empty pages, and purges the arenas of the whole process. Another thread's empty pages stay until that thread calls it. |
| | A remap threshold of 256 KiB, instead of 32 MiB, is safe. | The value is in KiB. Such a buffer reserves twice its size and grows in place; only otherwise does it use `mremap`. Before Linux 6.17, a failed `mremap` leaves the destination unmapped until the allocator maps it again, and another thread's `mmap` could take that range. In a test, the buffer was in the allocator's own address range, from 2 TiB on, which an `mmap` without a hint does not reach. `strace` showed no `mremap` in a 30 s fault check. |
| | `no_thp` affects the allocator. | It turns off transparent huge pages for the whole process, and so for a program that embeds a node. |
| `lsm-tree` | Its Bloom filter can describe a page. | The builder panics for no keys, which the caller excludes. The filter is stored in a checksummed block. The interface is not a documented one, and the version is pinned exactly. |
| | A compaction deletes nothing that a restart needs. | The new version file and `current` are synced first. A table is removed only when its last reader drops it. |
| | The store's directory is durable. | The library syncs it, but not its parent. If a power loss drops the directory, the view is rebuilt from the snapshot and the history. |
| `zstd` | The third decompression call, for compact checkpoints, is bounded. | It is not streaming, and fills a buffer of at most 256 KiB. |
| File syncs | A snapshot chunk needs no sync of the parent directory. | The commit syncs the parent, each chunk, the directory and then the manifest. |
| | A removed file may be closed on another thread. | The unlink keeps its position among the syncs. Only the freeing of blocks is later. |
| | A device may sync checkpoints up to 60 s late. | A write, a vote, a snapshot and a flush of the view still wait for a sync that covers all earlier changes. |

## Changes after 0.1.0

Read by a model that wrote none of the code. There was one mismatch: **`lsm-tree` syncs no directory on Windows**, where its `fsync_directory`
returns at once, so a commit of the view store was not known to be durable there. `ViewStore::sync` now syncs both directories on Windows.
That branch is compiled on every system, and was not run.

| Library | Assumption | In the source |
| --- | --- | --- |
| `lsm-tree` 3.1.14 | `drop_range` removes only replaced generations. | It drops the tables that lie wholly inside the bounds, and honours an excluded end. It writes the new version before it marks them deleted. |
| | Of 0.1.0's overlapping tables, the newest comes first. | `optimize_runs` puts a table behind every run that overlaps it. |
| | A tree that is never compacted stays valid. | A level's run count is stored in one byte. Generations have disjoint keys, so they join one run, whose table count has four. |
| | A failed commit leaves its generation number unused. | After the version is replaced, `finish` returns no error. |
| | `expect_point_read_hits` omits filters. | An ingestion then uses 0 bits per key. |
| `zstd` 0.14.6 | A bucket of the card index is read alone, and checked. | `single_frame` ends the reader only when the decoder reports the frame's end, which follows the checksum. |
| | A hub's answer is bounded. | `bulk::decompress` fails above the given capacity, 16 MiB. |
| `rustix` 1.1.7 | `nice` returns the new niceness. | It does, clamped to -20 to 19. |
| `tokio` 1.55.1 | A node has time to stop when its Windows console closes. | The handler parks its thread after such an event, so the process runs until it exits or Windows ends it. |

The direct Windows and macOS calls were read for buffer sizes, lifetimes and error paths only, without those systems or their documentation.
The parity layer was read for indexes that a peer controls: `is_valid` bounds the row, the columns and the range, and data rows (below 128)
and parity rows (from 128) never give a zero coefficient. `noq`, `hyper`, `icu_properties` and `simdutf8` were not read.
