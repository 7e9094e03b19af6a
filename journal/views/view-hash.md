# A cryptographic view hash

## Problem

A writer could choose [two values with one `view_hash`](../bugs/k26-digests-and-names.md). Programs poll `GET /v1/digest`, which had cost nothing.

## Options

| Option | Result |
| --- | --- |
| A lattice hash, updated by each change | 1.1 µs per row, on every tablet, whether or not anybody asks |
| A hash of the sum and the signed heads | Views with equal rows would differ. |
| BLAKE3 of all rows, cached until the view changes | Built first. Under any load, each request reads every row. |
| **Hashes of key ranges, computed on request** | Chosen |

A range ends at a key that its hash selects, so the result depends only on the rows. The cache has weak references to the view's layers, and
records which of them have keys in each range. A range is hashed again if such a layer was added or removed. Strong references would have
kept up to 16 MiB of flushed layers. The worker does nothing for the cache, so a node that nobody asks pays nothing.

The first request after a flush, a spill or a snapshot reads every row. So does one after a large merge, whose keys are in nearly every range.

## Cost

A hub's CPU time for one request, with a million stock rows, at a load average of 120:

| Rows written since the last request | ms |
| --- | --- |
| The first request | 83 |
| 0 | 0.8 to 1.6 |
| 1 | 1.3 to 2.0 |
| 28 | 3.5 to 9.1 |
| 5,000 | 87 to 152 |

## The order

`order_hash` was a sum too. It was equal for equal orders, whatever part of them was confirmed.

| Option | Result |
| --- | --- |
| A hash chain over the entries | Not built. It takes one BLAKE3 compression per applied entry, again in each reorder, and a chain value per undo record. |
| Ranges, hashed on request as for the rows | Impossible. A device that has fast-forwarded has none of those entries. |
| The hubs compute it, and each checkpoint states it | Not built. It adds 32 bytes to each checkpoint on a thin link, and a hash per entry to each vote. The history of earlier releases has none. |
| Report the last checkpoint's hash beside it | Built first, as `checkpoint_hash`. A program that compared `order_hash` could still be misled. |
| Remove it | It is the only evidence that a node has applied the order that its entries imply. The fault check relies on that. |
| **Hash the sum with the last checkpoint's hash and the heads' hash** | Chosen. It is free, but a view's hash changes when its entries are confirmed in the same order. |

A hash that ignores the checkpoints' boundaries must be continued entry by entry from a stored value, so some node pays per entry. One that may
depend on them exists already: a checkpoint's hash covers its parent, its cuts and each log's hash chain. `checkpoint_hash` therefore proves an equal
confirmed order, and `heads_hash` an equal tail. The sum adds the detection of a faulty node.
