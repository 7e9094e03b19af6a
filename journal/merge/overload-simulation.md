# Finding the collapse in the simulator

## The problem

The hubs of release 0.4.0 [collapse when all camps return](collapse-0.4.0.md), and no simulator run had shown it. Computing took no simulated time, control messages
never queued, runs had at most 5 hubs and 4 devices, and the checkers asked only for eventual progress.

## The model

- **Work.** `kumo_log::work` counts, per thread, what the codecs, the chain hash and the signatures do. The simulator reads the counts around each call, and adds their cost to the clock of the
  thread that would make it. A busy core thread queues its inputs and delays its outputs. The costs per entry are estimates from [the CPU profile](cpu-profile-0.4.0.md): 140 ns to decode, 300 to encode, 160 to hash,
  3,500 in an adaptive codec, and 1,300 to apply. Ordering, the graph's bookkeeping and the disk's bandwidth cost nothing.
- **Links.** Each site has one first-in, first-out queue per direction. The simulator runs the transport's own `Window` with pings and pongs, so a change of the window changes the runs.
- **Scale.** One entry stands for 128 or 256. Processor costs are multiplied by that. The tail's memory, the block cache, the admission window, batches, checkpoints, view steps and the snapshot interval are divided by it.

| Option for the network's scale | Result |
| --- | --- |
| Entries 128 times as large, at real rates | Not built: each camp would decode tens of megabytes with the adaptive codec, which takes minutes per run. |
| Real entries, and rates divided by 128 | Not built: the product compares rates with constants, so it would take every hub for a thin link. |
| **Entries of 60 packed bytes, and hubs with 8 to 100 Mbit/s** | Chosen. Every run is a valid network for the unscaled constants. |

## The collapse on the logic of 98b94b5d

These runs had only the counters and the simulator added to 98b94b5d. Seed 328 has 15 hubs with 8 Mbit/s each, 23 camps on geostationary links, 73,290 entries that stand for 9.4 million, and no fault.
The old admission window was a constant, so the second run divided it by 128 in the source. Batches and checkpoints were not scaled yet.

| Seed 328 | Limit | Unchanged | Window scaled |
| --- | --- | --- | --- |
| 1. Unconfirmed entries on a hub | 27,984; 45,937 | **60,579** | 36,160 |
| 2. Anchors; changes of the leader; seconds without a quorum | 0; 1; 0.5 | **5; 6; 14.6** | **7; 8; 1.9** |
| 3. The longest core step, ms; blocks decoded on a core thread | 50; 0 | **2,776; 1,721** | **4,541; 1,981** |
| 4. Decodes per entry; applies per entry on a hub | 12; 1.5 | **112; 2.3** | **112; 1.9** |
| 5. A control message's wait, ms | 187 | **7,481** | **7,807** |
| 6. Copies of the log that one hub relayed | 1 | **3.3** | **3.9** |
| 7. A view behind its stored snapshot, s | 2 | **7.5** | **17.4** |
| 8. The longest standstill; all confirmed, s | 5; 21.2 | **16.9; 46.4** | **40.3; 89.6** |
| Every node has merged, s | 150 | **Never** | **Never** |

So every checker fails on the old logic. `scenarios/overload.rs` also plants a defect for the invariants 1, 2, 6, 7 and 8.

## The new logic

Seeds 12 to 47 ran on 8f6b0e2b, with admission by credit, pages for spilled blocks, and rows for lagging camps. Every run merged, and kept P1 to P5. Nine kept all invariants.

| Invariant | Seeds that fail, of 36 | Worst | Cause |
| --- | --- | --- | --- |
| 1, 2, 4 and 6 | 0 | | |
| 3. Bounded steps | 19 | 2 blocks | A device's core thread decodes blocks of its spilled backlog. No hub's did, and no checked step took 50 ms. |
| 5. Control first | 20 | 1,398 ms | Each connection sizes its window from its own peak rate, and all of them share one queue. One budget per hub would bound that. The model overstates the camps' part, since real uplinks use paced QUIC. |
| 7. A snapshot preempts | 9 | 6.7 s | Not traced |
| 8. Recovery | 4 | 9% late in seed 16; a standstill of 5.5 s in seed 33 | In seed 33 the hubs were idle, and the rest of the entries had not arrived. Not traced further. |

The ordinary modes had no failure in 4,180 seeds, on three commits after admission by credit.

## What failed

- All camps first chose hub 0, because the simulator completed the dials in flight in the order of the nodes. One hub then took the whole intake, and the capacity that is computed from it excused the slow merge. The dials now complete in a random order.
- With unscaled batches, "one batch per hub" was half of all entries, so the bound on the tail said little.
- The final check of a device's history took two thirds of a run's real time, because it tried each pruned position. The mode skips as many positions as its scale.
- Core steps of 50 to 165 ms on the new logic were an error of the scale: they hashed or split one batch of about 500 entries, because a run of 64 KiB and the 256 fresh writes are not scaled. A real
  batch has 32 times as many entries, not 256 times, so the checker now takes a step at that factor. The table above has the earlier, full factor of 128. The thread's clock still advances by the full cost.
- A step of 0.5 s after a split encoded one block and its pages, which fits the forced spill of `Storage::maintain`. Blocks are not scaled, so that block stood for ten real ones. The time of a step is therefore not checked after a split.
- A planted view that never defers its tail stayed within the limit on applies, so it tests nothing and is not kept.
