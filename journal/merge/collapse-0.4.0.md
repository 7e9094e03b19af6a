# Why the hubs of release 0.4.0 collapse when all camps return

**The leader's uplink saturates, a quorum lapses, and that switches admission off. The tail then spills to disk, where
every access decodes a whole block on the core thread, so the quorum does not return.** Three small changes prevent it:
`direct`, `share` and `grace`. Figures are measured, one run each, unless marked.

## Reproduction

One run takes 92 s on 32 cores and injects no fault. It has 15 hubs, 100 camps of 4, and
6 million operations in backlogs of 7,000 to 235,000. Release 0.4.0 confirmed 8% in 48 s, with 5 leaders and 53 anchors; the median hub
had no quorum for 25 s. Unchanged logic collapsed in 3 of 3 runs, with 7, 10 and 20 hub cores. Half the load, with smaller entries, only churned leaders. The prototype confirmed 89%.

Unlike in the fleet, each hub link gets 1/14 of 100 Mbit/s, and uplinks are fast. With satellite uplinks, the devices lack
the CPU here to upload quickly enough, and 0.4.0 is merely slow.

**Control:** on the same cores, with only the hub links widened to 100 Mbit/s each, 0.4.0 keeps its quorum.

## Causal chain

1. **Trigger: relaying.** `LeaderUpload::update_receiver` (`kumo-sync/…/leader_upload.rs`) sends backlogs only to the leader once
   copies exceed 21 kB/s, or half a measured rate. The leader forwards 14 copies, which caps the fleet at about 90,000 entries/s (computed).
   On separate machines, both leaders sent 82 to 86 Mbit/s.
2. **Late heartbeats.** Each mesh link allows 512 KiB in flight (`Window::compute_size`): 587 ms of queue (computed), against a 750 ms
   election timeout and the 350 ms of `leader_transfer.rs`. Proposals above 16 KiB, about 300 logs, also use the bulk lane. Each successor saturates too.
3. **Admission is not global.** `measure_load` (`kumo-replica/src/replication/mod.rs`) counts local held entries. A follower
   never sees those queued at the leader, and mesh batches bypass admission. Leaders held 0.8 to 1.4 million.
4. **Admission fails open.** Without `is_confirming`, `measure_load` reports no load. One lapse admits every queued batch.
5. **The cliff.** Above 32 MiB the tail spills in blocks of up to 65,536 entries. `StoredBatch::load_run` (`kumo-order/src/stored_batch.rs`)
   decodes a whole block for one run, through a 24 MiB LRU cache shared with the view. Callers iterate by log, so a checkpoint costs
   logs × block size, several times over. **Decoding took 86% of the core threads' `perf` samples**, and 62% of the views'. The callers are:
   - `draft_proposal`: `Merger::new`, `is_on_base_branch`, `load_slice`;
   - committing: `get_signed_heads`, and `compute_hash_at` in `apply_checkpoint`;
   - voting: `Graph::collect`; and sending: `next_batch`.

   A step then lasts seconds, and votes and `/v1/status` wait for it. The fleet's samples fit: core and view at 97%, compute idle.
6. **Amplifiers.** After 2 s `Anchoring::advance` writes anchors, which send the tail to the camps, and delay or displace
   leaders (`partition_merge.rs`). Views execute entries that have waited 750 ms (`take_target`), and again after each checkpoint.

**The ignored snapshot** (from code and fleet logs; not reproduced). `Installation::is_waiting_for_replay`
(`kumo-replica/src/snapshots/installation.rs`) installs only after the view has applied every stored checkpoint.
`limit_checkpoints` (`kumo-view/src/worker/target.rs`) divides those into rounds of 131,072 entries. Each reorders the spilled tail, and
some execute it. One device stored its snapshot at 13:04:37, and installed it at 13:14:05.

## Prototypes

The prototypes were a patch to 98b94b5d with a switch for each change. It included [the bulk merge state](storm-0.4.0.md#the-smallest-change) (`rows`).
The table has the default load at 48 s, on 10 hub cores, which limit the best rows. The last two columns are the median hub's.

|Change|Confirmed|Leaders|No quorum, s|Applies per entry|
|---|---|---|---|---|
|none|10%|5|16|5.3|
|control: wide hub links|64%|1|0|1.0|
|`direct`: each hub sends its own copies|**71%**|2|0|1.02|
|`share`: each hub admits 1/15 of 360,000 unconfirmed entries|44%|10|5|2.5|
|`cache`: 512 MiB of blocks|22%|9|7|6.1|
|`grace`: live links to a majority count as a quorum for 30 s, for admission, anchors and camps|8%|6|20|7.4|
|`defer`: no tail execution while checkpoints arrive|10%|6|18|2.6|
|`fetch`: repair requests wait 1.5 s|12%|9|10|12|
|`window`: 96 KiB per mesh link|4%|5|17|8.9|
|`grace,share`|45%|11|0|1.8|
|all but `direct` and `rows`|44%|8|0.5|1.0|
|all but `rows`|**73%**|1|0|1.01|
|*With 8 hubs paused for 4 s:*|||||
|`direct`|19%|6|27|1.7|
|`direct,share`|13%|3|31|2.0|
|`direct,share,grace`|**58%**|2|1|1.1|
|all but `rows`|**67%**|1|1|1.0|

`direct` removes only the trigger; `share` and `grace` together give stability. `window` and `fetch` showed no gain.
Neither did `replay` (rounds grow with the tail), beyond noise, in a split test without snapshots.

**Everything together, on satellite uplinks** (2 Mbit/s each way):

|Load|Hubs done|Camps|
|---|---|---|
|9.4 million, 147 camps of 8, 18 hub cores|78 s|not awaited; 1 MB by then|
|The same, camps of 2|61 s: 154,000/s|not awaited|
|2.9 million, 45 camps of 2|36 s|61 s, 5.1 MB each|
|The same, 0.4.0|98 s|5 of 90 devices at 110 s, 23 MB|

In these prototype runs, hubs kept one leader, applied each entry once, stayed under 325 MiB and ended with equal digests.
No hub lacked a quorum for more than 0.5 s.

**Regressions.** The truck merge took 26.7 s against 26.3 (verification cut short), and `bench slow-hub` 3.9 s in both. The simulator fails 2 of 2,000 seeds
(647, 1879; none with the prototypes off): the status misnames a stall's cause. Both pass without `grace`. The test suite was not run.
`defer` relaxes the 1 s freshness bound. `direct` costs a slow hub with a short round trip 14 copies until measured. `rows` delays fresh writes.

## Design: invariants for a simulator

1. **Bounded tail.** While a majority is connected, every hub stores at most W unconfirmed entries plus one batch per hub, and W fits in memory.
   Only a certified checkpoint returns credit. No timeout, election or full queue does. Camps send only against credit.
2. **Overload is no outage.** Anchors and tentative fan-out need lost links, or a long stall. They never increase the load of a stalled majority.
3. **Bounded steps.** A core step costs at most 50 ms, whatever the tail and log counts. It decodes no block: the run index holds hashes, signatures and first timestamps.
4. **Linear work.** Decoded bytes and applied entries are at most a constant times the confirmed entries, also when spilled.
5. **Control first.** A heartbeat, proposal or vote waits at most a quarter of the election timeout behind bulk data, summed over the node's links.
6. **Balanced egress.** A hub sends n − 1 copies of its own intake. It relays only for a hub whose total uplink has proved slow.
7. **A snapshot preempts.** A stored snapshot is installed in time proportional to its rows. Missing outcomes are fetched afterwards.
8. **Recovery.** At ten times capacity, throughput stays above 80% of capacity, and returns to that within 5 s of any pause.

The simulator of 0.4.0 cannot find this:

- Computation takes no simulated time. Charge decodes, hashes and applies to per-thread clocks.
- `set_uplink_rate` exempts control messages, and `kumo-transport`'s windows are absent.
- Random runs have at most 5 hubs and 4 devices.
- It shrinks `tail_memory_bytes`, but not `CACHE_BYTES` or the admission window, so small tails never thrash the cache.
- It checks eventual progress, not rates. Invariants 1, 4 and 6 need only counters.
