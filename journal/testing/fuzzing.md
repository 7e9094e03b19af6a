# Fuzzing

## Problem

Decoders read bytes from strangers, stolen keys and damaged disks. Release builds abort on a panic, so one bad entry that
is relayed could stop every node. The simulator covers bad timing, but its nodes send only well-formed messages.

## Method

Thirteen libFuzzer targets on the stable toolchain, with overflow checks and no sanitizer; `fuzz/README.md` lists them.
Most decode one format and check a round trip. `replica` and `storage` run three whole replicas in one thread, and then
require that every honest write is confirmed.

The last run was at commit a692ba0: 630 s per target in parallel, on a machine with a load average of 170 to 390, starting
from the corpora of earlier, shorter runs. It found nothing.

Four targets were added later, and ran for 10 minutes each: `bundle_framing` (32 million inputs), `invitation` (55 million),
`page` (5 million) and `segment` (249 million). `segment` found at once that unsorted keys behind a valid checksum broke an
assertion. They are now a decoding error, and its run is the one after that fix.

| Target | Executions | Covered edges |
| --- | --- | --- |
| `entry` | 69,037,568 | 509 |
| `batch` | 19,876,514 | 1,491 |
| `records` | 14,799,476 | 4,220 |
| `snapshot_chunk` | 10,538,242 | 448 |
| `pack` | 6,457,697 | 1,813 |
| `transport` | 3,302,666 | 1,649 |
| `ledger_json` | 2,886,001 | 4,209 |
| `ledger_operations` | 2,062,351 | 8,135 |
| `bundle` | 403,705 | 9,202 |
| `view_store` | 203,922 | 2,072 |
| `storage_frames` | 172,018 | 6,059 |
| `replica` | 14,237, and 15,509 in five more processes | 19,559 |
| `storage` | 8,212 | 17,578 |

At 99fb8d9, `http` and `csv` were added, and the two slow targets ran longer, each from its seeds, at a load average of about 100.
None found anything. `http` calls the router of a real node, so it also renders whatever an input wrote.

| Target | Processes and time | Executions | Covered edges |
| --- | --- | --- | --- |
| `http` | 2, 10 minutes | 1,229,092 | 27,653 |
| `csv` | 1, 10 minutes | 479,883 | 2,843 |
| `replica` | 2, 40 minutes | 175,156 | 21,314 |
| `storage` | 2, 40 minutes | 114,812 | 18,475 |

At ce1c387, the twelve targets whose decoder had changed ran for 10 minutes each, six at a time on four shared cores.

| Target | Executions | Target | Executions |
| --- | --- | --- | --- |
| `entry` | 95,540,183 | `csv` | 297,248 |
| `invitation` | 31,163,733 | `bundle` | 63,157 |
| `records` | 9,484,419 | `view_store` | 61,282 |
| `page` | 3,181,716 | `replica` | 5,581 |
| `transport` | 750,023 | `storage` | 1,962 |
| `http` | 375,869 | `storage_frames` | Failed after about 40,000, and with that fix after about 200,000 |

## Bugs found

Their inputs are in `fuzz/regressions`.

**A stolen key could stop honest writes from being confirmed** (`replica`). The key signs two branches of one log, with equal
length. One has a head that will never exist, and goes to the leader, where it stays staged. The other goes to a second
node, whose own entries then depend on it. Peers compare only lengths, so the leader never asked for the second branch,
never saw the fork, and kept the honest entries staged forever.

Putting chain hashes in every announcement would cost 32 bytes per log on every link, and would still miss a shorter
branch. Sending the staged branch to the peers is not enough either: the other confirmer would write the fork proof, but
behind its own anchors, which the leader cannot hold. So the blocked node asks. Once an entry has waited 10 s for another
that is stored but staged, the node requests that one again, with backoff, and the answer proves the fork.

**Two overflows behind valid checksums** (`storage_frames`). A WAL block's summary was trusted without comparing it with the
block's directory, and a batch id of 2^64 - 1 overflowed the next id. Random damage cannot cause either. The first is now
an error, and the second counts as a damaged frame.

**Two more panics behind forged checksums** (`storage_frames`). A block's summary listed an anchor beyond the block, which made a log's
anchored length exceed its held length. Such a block is now decoded instead. In the second, a block took the id of a batch that it
did not replace, and `Graph::store_runs` asserted that the id was unused. `Tail::restore_batch` now returns an error.

## What reading found and fuzzing could not

A fuzzer's inputs are a few kilobytes, so it never shows a cost that grows with the size of a message. Two reviews traced every
handler for that. None of these was reproduced; each fix has a test of its limit.

| Who | How | Fix |
| --- | --- | --- |
| A stolen key | 400 bytes of partial pack made the receiver build and keep 15 MiB, and the limit was checked only after the whole message | At most 4 partial packs in a message |
| A non-member | A message of kilobyte packs that each decompress to 16 MiB, with one index repeated | Consecutive indexes, and limits on items and decompressed bytes; no partial packs or jobs for non-members |
| A non-member | An empty cut is 1 byte encoded and 24 decoded | It does not decode, and waiting checkpoints count by their decoded size |
| A stolen key | A partial pack that names gigabytes of stored entries, or one log 131,072 times | The sizes of stored runs and the order of logs are checked first |
| A stolen key | 12,000 runs in one batch, each of which made the node hash a stored run of 1 MiB | Only a log's last stored run is compared |
| A stolen key | Each reconnection left a queue of jobs behind | A closed link gets no new job |
| A stolen key | More probes than a node remembers circulated in the mesh | A rate per link |
| A removed key | A later member update omitted a key that an earlier one had added | Updates list every key whose access changed |
| A stolen key | The return path of a signed outcome reply is not signed, so one replayed reply could name millions of hops | At most as many hops as a request makes |

### A memory budget for records

A membership change can have 2 bytes in a checkpoint and takes 64 in memory, so a message of 20 MiB from a non-member decoded to about
640 MiB. The fix for empty cuts had been a special case of this, and so were a return path (8 times) and the body of a membership entry.

| Option | Result |
| --- | --- |
| A count limit on each list | Not built. Lists nest, so the limits multiply: 4,096 items of 131,072 effects of 20,000 changes. Each new list needs its own. |
| Keep the changes encoded, behind a length prefix | Not built. It changes the format and covers one list. |
| A budget proportional to the input alone | Not built. A valid removal of a member takes 27 times its size, and a checkpoint that a node cannot decode would stop it for good. |
| A serde adapter that charges every item and string against 32 MiB plus twice the input | Chosen. It covers every record on the wire and the disk, and leaves room for 400,000 removals in one message. |

That message now raises the peak RSS of a real node by 92 MiB, the message included (`stolen_key.rs`, one run). The budget depends on the sizes
of Rust types, so no rule of the chain may depend on it: a membership entry's change count is checked before its list is decoded.

The decoders that do not use serde were read again. A pack, a batch and a snapshot chunk can grow from a kilobyte, but only up to constants:
21 MiB of content, 32 MiB of dictionaries, 42 MiB of their offsets and 16 MiB of entries for a pack, and 32 MiB for a chunk. A non-member
reaches only the first of these. Outcomes take 8 times their size, after a confirmer's signature has been verified.

### Evidence of a fork

Comparing only a log's last stored run was suspected of keeping less of a losing branch. It does not: each contradicting run of a batch
had always replaced the one before as the evidence, and the last one's hash covers them all. A test now tries every point of divergence.
The review found another fault. Of a replaced local branch the node kept the first batch, 12,000 runs or 16 MiB, which can be common to both
branches and then proves nothing. It now keeps the first batch that reaches the confirmed length.

A device cannot report a losing branch that ends below the confirmed length, since confirmers keep no chain hash there. Such a fork removes
the writer only if a confirmer held the losing branch.

## What did not work at first

- The first two minutes of byte-level mutation found nothing. A mutation almost never turns a one-byte varint into a valid
  ten-byte one, so limits of integers were not reached. `replica` and `storage_frames` now replace whole varints in real
  messages and frames, and the two overflows appeared within minutes.
- The first check required only a new write of the device to be confirmed. The fork bug was caught because that write
  happened to depend on the blocked branch, and a minimal version of the input passed without the fix. The check now covers
  every saved write, and that version fails without the fix.

## Limits

- `replica` and `storage` run only 13 to 60 inputs per second, and their coverage was still growing. They deserve hours.
- Confirmer messages are decoded but not acted on, since confirmers are trusted.
- Not fuzzed: the metadata of the spilled overlay, and HTTP's framing, which hyper parses.
  TLS and zstd are libraries, and zstd's C code is not instrumented.

## Protocol 3, rules 5, periods, retired logs and compaction

A model compared the targets with the formats of 0.3.0. None started a period, retired a log or compacted history, and no seed had an operation that rules 5
added. Three formats were out of a mutation's reach: a request's body is behind a signature, and the layout of merged checkpoints and the outline of a history
block are behind zstd.

| Gap | Now |
| --- | --- |
| Periods, generations, archives, compacted history | An aged network, for `aged_replica`, `requests`, `storage` and `storage_frames`. A test requires that it has each of them; its first two versions did not. |
| Request bodies | `requests` signs any body for any method. |
| Compressed layouts | `merged_checkpoints` and `storage_frames` edit varints, and compress again. |
| Rules 5 | Seeds of each new type. `ledger_operations` starts periods, and has outdated writers and a confirmer. |
| Messages | 87 that were recorded from the simulator's scenarios are seeds. |

All 27 targets ran for 150 s each, eight at a time, at a load of 120 to 260. Eight ran for 120 s more after the fix below, and found nothing.
`aged_replica`, `requests` and `storage` reached only 400 to 1,700 inputs, most of them seeds, so they are hardly fuzzed yet. `ledger_operations` reached 144,000.

**An entry had two encodings** (`entry` and `entry_stream`, within their first run). The request of a placeholder or a duplicate stored a counter that decoding
dropped. A stolen key could sign another value there, and a coded stream then delivered other bytes than the hash covers. Both targets had their check before the
format changed, and only their seeds had run since. Rejecting a nonzero counter in the parser would have left the pack decoder, which builds entries without
parsing them. So those forms now have no counter.
