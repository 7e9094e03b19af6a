# Reading a spilled tail at a constant factor

## Problem

Above 32 MiB, the tail spills in blocks of up to 65,536 entries. Release 0.4.0 decoded a whole block for each read that missed a cache of 24 MiB.
The order of a loose tail takes a few entries from each log in turn, and a returning camp's logs have blocks of their own, so nearly every read missed.
In [the collapse](../merge/collapse-0.4.0.md), that took 86% of the hubs' core threads.

## Options

| Option | Verdict |
| --- | --- |
| A cache of 512 MiB | Prototyped: 22% confirmed instead of 10%. It moves the cliff. |
| Hashes, signatures and first timestamps in the run index | Not enough alone. A checkpoint of such a tail ends inside a run of every log, so drafting and voting need entries of every block. |
| Cache a window for each log instead of blocks | By calculation, 18 times the requested entries with 1,200 logs, and more with a longer tail. |
| Propose in the order of arrival | It changes which of two conflicting writes wins, and a view still reads the order by timestamps. |
| Store blocks only as small pages | A peer could no longer get a block's bytes as they are, so a heal would encode the tail again for each peer. Old blocks would stay slow. |
| **Keep the blocks, and add temporary pages where reads are sparse** | Chosen. No stored format changes, and the blocks of earlier releases gain too. |

A page is a batch with 4 KiB of one run's entries and the chain hashes around them, so it needs no new decoder. Pages are in a file without a name, and
have checksums in memory. If they cannot be written or read, the block is decoded as before.

- A block with loose entries gets its pages in the spill job, if more than 64 logs are active. The core thread then never decodes it.
- Any other block gets them when it leaves the cache after fewer than a quarter of its entries were requested. Each decoding of a block is therefore
  paid for by requests, or is its last.
- The chain hash at each run's end stays in memory, at 32 bytes per run. A fast-forward and the check of a duplicate run need only that.
  Signatures do not: they would take 14 MB more on a device after four days, and are read only beside entries that a checkpoint has just loaded.

## Measurements

Decoded entries, from the work counters, in `kumo-order/src/tests/spilled_tail.rs`: 1,200 logs, 336,000 entries in 20 blocks, twice the cache.
"Without pages" is the same code with a disk that refuses them.

| | Without pages | With pages |
| --- | --- | --- |
| A view orders and reads the tail | 49,106,400 (2,923 blocks) | at most 672,000 (no block) |
| Drafting, checking and committing a checkpoint of 48,000 | 61,320,000 (3,650 blocks) | 47,000 to 265,000 (no block) |

Pages of 6 KiB with a cache of 6 MiB decoded 25 times a checkpoint's entries, since one page for each log did not fit. The page size is now a fixed share of the cache.

## What remains

- After a restart, blocks have no pages. The first reader of a loose tail decodes each block up to twice, and that may be the core thread.
- On a disk with under 256 MiB free, reads cost what they did before.
- A healed split gains nothing measurable, since its anchored blocks were already read in sequence. `kumo bench heal --sides 1,1,1 --devices-per-side 1 --operations 3000000 --items 200`
  took 32 and 54 s with 0.4.0, and 34 and 46 s with pages and the other overload changes, side by side on four loaded cores.
  With 9.6 million entries on field links and starved cores, no device took a snapshot, although the hubs had one. The cause is not traced.
  There, a hub's core thread still decodes blocks, and encodes parts of them for its peers.
