# Ordering an unconfirmed tail

## Problem

Four days without a confirmer majority leave 9.6 million unconfirmed entries from 1,200 writers, on
tablets. Sorting them by dependencies and timestamps alone puts a late write four days deep, and
everything after it is executed again. Autobase needs 140 s for that at 200,000 entries.

## The rule

A throwaway model came first: 5 hubs, 120 devices, skewed clocks, tails of 8,000 to 20,000 entries, a
rebase every second, 5 seeds. Cells are entries re-executed per entry delivered / deepest rollback.

| Scenario | No anchors | Anchors by timestamp (first guess) | Anchors by weight (chosen) |
| --- | --- | --- | --- |
| Truck during an outage | 8.4 / 14,944 | 0.01 / 3 | 0.01 / 3 |
| Truck that carries another side's anchors | 12.6 / 12,085 | 33.8 / 12,084 | 0.01 / 3 |
| Heal, larger side | 1.5 / 12,085 | 4.4 / 12,798 | 0.01 / 3 |
| Heal, smaller side | 0.7 / 8,057 | 8.8 / 19,814 | 5.9 / 15,743 |
| Five hubs anchor at once | 0.96 / 15 | 0.36 / 6 | 0.28 / 5 |
| The majority returns after that | 0.22 / 7 | 60.6 / 20,141 | 0.19 / 3 |

- Sorting anchors by confirmer rank, or by the size of their past, lets a small side roll back a large one.
- A leader that proposed only its own anchors reordered itself in 1,286 of 1,593 proposals; with the cuts of
  its current order, in none.
- The smaller side of a heal is worse off than with no anchors, so deep reorders are coalesced
  ([rebase.md](../views/rebase.md)).

Heads, in the same model. One writer forks and its log is dropped; cells are runs of 60 in which two honest
entries were misordered / mean heads per entry.

| A head is dropped after | 8 writers | 30 writers |
| --- | --- | --- |
| One other writer's reference | 60 / 0.9 | 60 / 1.0 |
| **Two other writers' references** | 0 / 1.6 | 0 / 1.9 |
| Never | 0 / 3.5 | 0 / 14.0 |

These scenarios are tests in `kumo-order/src/tests/counterexamples.rs`. `kumo_order::reference` is the rule in
about 100 lines, and random histories compare the incremental code with it.

## What is kept per entry: nothing, once it is anchored

A prototype that kept 24 bytes of ordering data and the undo records per entry came to 750 MB at 9.6 million.

- **An anchor's heads list every log that it is the first to anchor.** Its segment then follows from the
  anchors alone, so a segment is stored as an anchor and a size, and is sorted when it is read. The first format
  also listed those logs and the parent anchors in the payload. That was dropped before it was measured: it
  repeats the heads, at about 18 bytes per listed log.
- **Loose entries** are kept as a packed list of slot, index and timestamp. No old entry depends on a new one, so
  old entries keep their order, and an insertion is a merge that loads none of them.
- **Small batches are merged before they are spilled.** The first plan spilled each batch as it arrived, but live
  traffic is one entry per batch, so the index would have had 9.6 million items.
- **A block has a summary** of its dependencies and anchors, so that a restart does not decode it.
- **The anchor order is a depth-first search that resumes.** It descends from the heaviest anchor until it meets
  one whose visit is a prefix of the old order, and keeps that prefix.

`cargo run --release -p kumo-order --example long_tail` builds 9.6 million entries of 1,200 logs, one per batch,
with 171,000 anchors. One run on a 32-core AMD EPYC guest, beside another benchmark:

| Entries | Per anchor (build, hold, reorder) | RSS |
| --- | --- | --- |
| 2.4 million | 265 µs | 54 MiB |
| 4.9 million | 309 µs | 83 MiB |
| 7.3 million | 318 µs | 112 MiB |
| 9.8 million | 416 µs | 141 MiB |

A checkpoint of 32,768 entries took 36 ms to propose and 4 ms to apply, with the whole tail left and with half.

That is 12 bytes per entry: by the sizes of the structures, about 7 for anchors and 5 for the index of runs, whose
persistent B-tree stayed half full. Sorted chunks of runs, and saving a whole cut a quarter as often (not timed apart),
gave 48, 70, 91 and 112 MiB.

**Memory is still not flat: it grows by 9 bytes per entry**, nearly all of it anchors. Two designs would remove that, and neither
was built. Loading an anchor's cut from its block saves less than half, and makes every user of a cut fallible. Folding a block's
linear anchors into one node saves nearly all, but a late anchor from another side may have its parent inside the fold.

Restoring that tail took 3.2 s. Resolving each log once per block, not once per anchor, took 1 million entries
from 263, 395 and 472 ms to 204, 314 and 328 ms (side by side on a loaded machine).

## Sorting a segment

A topological sort keeps one candidate per log. The prototype's 29 to 56 ns per entry sorted metadata that was
already extracted; this one parses entries and looks up 16-byte log ids. Nanoseconds per entry for 240,000 entries
with one head each, on a machine at twice its capacity. The two runs of each differ more than the versions do:

| Version | 30 logs | 1,200 logs |
| --- | --- | --- |
| Binary heap | 185, 125 | 403, 333 |
| A tournament tree with no data-dependent branch | 158, 349 | 348, 538 |
| And one pass over the heads, and one hash round per log id | 105, 166 | 310, 440 |

The last version measured 135 and 245 ns on the quieter machine, so **the goal of 30 to 50 ns is missed**, and no
gain of either change is established. Sorting is 30 ms of a 240,000-entry merge.

## Two wrong guesses

**"Confirmers are trusted, so an anchor's heads are a closed cut."** They are, for the entries that its writer
held. A node that holds the other branch of a forked log has other entries under the same ids, with other
dependencies, and ordered them before their heads. The first property test skipped the comparison with the
reference while a fork was open, for that very reason; the simulator reported it in about 1 of 1,500 seeds. Now
each anchor's newly covered entries are read once, and the cut is extended if needed. The pass is skipped if the cut
is everything held. Pinning a hash per head would avoid the pass, but costs bytes on every anchor.

**"The heavier side keeps its order."** That holds for the rule, but not for a heal: the new leader confirmed its
own side's tail before the heavier anchors had arrived. With 1 million entries on three sides, the heaviest side
executed 2.7 times its tail again. Confirmers now report their greatest anchor weight, and a new leader waits until
it holds as much, or until the transfer stalls for 3 s. The same run then kept the heaviest side's order, and
re-executed 0.6 times as many entries as its tail has, all of the lighter sides, whose order changes as they arrive.
The cost was that the first confirmation waited for one transfer of the heaviest tail: 18.5 s at 9.6 million. After 10 s of that
the hubs reported no majority, and sent their camps the other sides' unconfirmed tails, which is where 382 to 477 MiB of RSS came from.

Now the heaviest hub displaces such a leader with an ordinary election, once. The election's rules know nothing of weights.
Proposing the heavy side's prefix from the light leader was the alternative; it needs to know which anchors are that side's
before the heaviest one has arrived. In the second between the first mesh link and the election, hubs still pushed foreign anchors
to their camps, and the heaviest side's devices executed 0.35 of their tail again (1.5 million, on 4 busy cores). A hub that has just
reached a majority of links now pushes nothing for up to 5 s, and that figure is 0.00003.

## Blocks and the core thread

During a heal, a device's core thread decoded each 65,536-entry block and encoded its pack in one step of 45 to 58 ms, and local
writes waited (p99 105 to 162 ms). Packs are now completed on the compute threads, which also leaves the block in the cache
for the chain hashes that the core thread checks. In a 1 kHz profile of a heal of 2 million, no device's core thread ran for more than
4 ms at a time. Blocks are encoded there too: at the job thread's priority a spill could fall behind, and be forced on the core thread.

A heap profile of three devices in a heal of 3 million entries showed 183 to 245 MiB live at the peak: 40 to 86 MiB
of batches that awaited spilling, 50 to 100 MiB of overlay, and 22 MiB of decoded blocks. Three changes went in
together: local batches lose their spare capacity, spilling is forced at twice the budget instead of three times,
and the heap is trimmed while the overlay is spilled. Peak RSS was 216 to 300 MiB after them, and 228 to 358 MiB in
two runs before, so the gain is within the noise. A view that lags also kept spilled batches alive through its snapshot of the graph;
a batch that is spilled unchanged is now freed there too. Its gain was not measured alone.

### Two faults that only the full size showed

With 9.6 million entries, a device that stayed reached 612 MiB during the truck's return and stalled a write for 2.4 s, and writes in a
heal took 500 ms at p99. The first guesses were fsync behind the other nodes' writes, and receipts that order a segment under the
write lock. Timers around the core thread's steps, in smaller runs, showed fsync below 100 ms on the devices that stayed, receipts up to 180 ms, and **sending
entries** up to 700 ms:

- A peer may ask one node for some logs and another node for the rest. A batch ended only at its size limit, so one of a sparse log,
  such as a hub's anchors, decoded every block of the tail, and each run kept its block in memory. A batch now reads one block, and a
  link gets one batch per step.
- A hub waits 300 ms before it takes up an offer from the mesh, but took a camp's at once. After a partition, a device that had
  reached another side's hub therefore uploaded its side's whole tail. A hub now waits 2 s before it fetches over 524,288 entries from a camp.

Receipts have since left the write lock ([rebase.md](../views/rebase.md#what-a-local-write-waits-for-in-a-heal)). Holding, in one step, staged entries that were
spilled before their dependencies came remains.

With a tail of 3 million, one truck device and 4 busy cores, the truck's merge took 2.1 s, of which a device's view thread ran for about 0.4 s. The truck's own
catch-up had up to two of those cores meanwhile. That device peaked at 188 MiB while the tail grew, against 198 at 9.6 million in another run.

## 12,000 writers

Each anchor marked every log as grown on every link: 12,000 logs times 57 links each second. It now marks only the logs that it covers.
A handshake still lists every log with unconfirmed entries, about 20 bytes each way per log. Omitting the past of an anchor that both
ends hold would make it independent of the number of writers, and was not built.

## Heads with no hub

With 1,200 processes on one machine, heads per entry were 2.0 when it was idle, 5.7 under light load and 8.9 under heavy load. The head rule is not the cause. An entry is
referenced from when it is visible until two references to it are, so the mean is about **2 + writes per second × delivery time**. At 28 per second, 5.7 means 130 ms. Two things make that delay:

- **The machine.** With no hub, each device verifies every entry by itself, which takes 1.4 to 2.3% of a core. 1,200 of them need 17 to 28 cores. On 8 cores, the run
  reached a load of 385 and was stopped.
- **Gathered pushes.** A link's delay doubled while pushes followed within twice that delay. Once a burst had raised it to 25 ms, a write every 36 ms took it to 100 ms and kept it there.

A fast link now gathers only while a stream has 100 entries per second. 240 devices in 40 camps on an idle 8-core guest, 20 s of writes; each cell has heads per entry and a device's share of a core:

| | Before | After |
| --- | --- | --- |
| One pause of the load generator, 0.3 s | 2.04, 2.3% | 2.02, 2.3% |
| 2 s of overload, first run | 2.40, 2.2% | 2.54, 2.5% |
| Second run | 3.05, 1.4% | 2.43, 2.3% |

The first guess, that any burst starts the gathering, was wrong. It seems to have stayed on in one run, and a unit test shows the mechanism. That run also shows the price of the change:
gathering saves a third of the CPU time and 5% of the bytes. Slow links therefore still gather. By the formula, camps that reach each other only by satellite have about 20 heads per entry; that was not measured.
