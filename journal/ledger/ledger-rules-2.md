# Version 2 of the ledger's rules

## Problem

Under version 1 all peers could agree on the wrong stock. A count of 70 after an unseen issue of 30 ended as 40. An acceptance
closed another camp's handoff of the same name. Clients computed corrections, whose result depended on their order and doubled when
two devices wrote them. The fix has to record what a writer saw, within 3% of an upload of about 6 bytes per operation (1.4 bits)
and of a snapshot with 900,000 stock rows (under 1 bit per row).

Figures marked "estimate" come from the workload's entropy. Those options were not built.

## Counts

A movement that is ordered after a count must show whether it saw the count. It carries the row's count stamp, which is absent
for a row that was never counted. The entry's `checkpoint_count` would be free, but a row cannot store the checkpoint of its
count: confirming a tail executes nothing again.

A count that is ordered after a movement usually finds another balance than it saw. The hard case is an issue and a receipt that cancel out.

| Option | Snapshot | Result |
| --- | --- | --- |
| Compare balances only | 0 | Misses movements that cancel out |
| A 2-bit inflow counter in every row | 160 KB (estimate) | Over the limit, and misses every fourth |
| One counter per site | 0.6 KB | One unseen receipt flags a whole stocktake |
| **A revision in each site's first 256 rows and in counted rows; a site counter for the rest** | 39 KB | Chosen |

At first, a count of an untracked row that agreed with the books was not flagged, because one unseen receipt would flag a whole
stocktake. That count is wrong if an unrecorded loss equals a movement that another one cancels. It is now flagged, and the site counter
is split into 32 hash buckets (at most 66 bytes per site), so one unseen receipt flags about 1 first count in 32. The buckets include
rejected inflows and those into tracked rows: both properties depend on the merge order, so a counter without them can miss an unseen
inflow or report one that does not exist. Each inflow into a tracked row therefore writes one more row. The figures under "Cost" precede this change.

## Instances

An entry id in each claim and acceptance, and in each open task, exceeds both limits (estimate). A name with a UUID is already an
instance id, so its row gets no stamp, and operations compare content: a 5-bit checksum in a claim, and the goods in an acceptance,
which its conflict needs anyway. Two different tasks with the same UUID are therefore confused one time in 32. Other names get a
21-bit stamp, which also separates two instances with equal content.

A tombstone for each delivered handoff would grow with history, by about 280,000 rows in four days. A site keeps 64 fingerprints
instead (29 KB), and an acceptance by content that may be older than those requests a recount.

A console dialog can outlive its row. A check in the browser would race with the write and fail an idempotent retry, so the node compares
the client's `instance` while it prepares the entry, and then removes it. It adds no bytes to the upload.

## Corrections

A plan that the writer's node computes from its tentative view is wrong once the order changes. So `conflict.correct` carries only an id,
and the rules compute its effect. It commutes because a row remembers what a correction lacked, and a corrected inflow that had not seen
that shortfall repays it first. This needed one addition to the engine, `Application::record_rejection`: a rejected movement must
raise the row's revision, and a rejected offer must leave a record for its acceptance.

A `conflict.resolve` that was ordered first made a concurrent correction a no-op. It now leaves a tombstone with the conflict's stock keys,
which that correction flags. Running the correction instead would count the goods twice if the resolver had recorded them with another
quantity or in a separate entry. In the other order the resolve was rejected and forgotten, so a movement that its writer had entered
separately counted twice, with no flag. Two resolvers who both entered it did the same.

| Option | Result |
| --- | --- |
| Match the separate movement with the conflict | Not built. Nothing tells it from a second real movement of that quantity. |
| The resolve carries the conflict's stock keys | Not built. It needs no row, but a resolve that 0.1.0 wrote has none. |
| **Every decision leaves a tombstone, and a rejected resolve flags its rows** | Chosen. A hash of each movement exempts a batch that repeats them all. |

It costs one permanent row per closed conflict with goods, and a needless recount when two devices resolve one conflict and enter nothing.

Reducing a reservation in a correction would reject its holder's guaranteed issues. `reserved` may exceed the quantity instead.

## Cost

`cargo run --release -p kumo-microbench --example rules_sizes`, with 0.1.0's pack and chunk codecs and packs of 6,000 entries:

| Data | Upload, bytes per operation | Snapshot, MB |
| --- | --- | --- |
| Standard | 9.656 to 9.811 (+1.6%) | 4.896 to 4.964 (+1.4%) |
| Rich | 13.352 to 13.598 (+1.8%) | 20.709 to 21.301 (+2.9%) |
| Standard, every row counted once (`--counted`) | 9.656 to 9.835 (+1.9%) | 5.988 to 7.152 (+19.4%) |

The last line misses the limit: a counted row's revision and stamp take 1.3 bytes. All its counts are by one log, so it understates the
upload's cost with many stocktakes. On rich data, stamps of tasks and handoffs are 0.54 of the 0.59 MB.

`view_benchmark merge` in the dev profile on a loaded machine, five runs side by side: 333 ms under version 1 (295 to 386) and 364 ms
under version 2 (338 to 378). Its entries have no recorded fields.

## What failed

- The model of the physical goods found five faults that the scripted cases had missed. A camp that had seen a cancellation could not
  accept the goods (seed 2). An acceptance under an alias missed the handoff when the final order opened it under its own name (seed 245).
  A later count got the stamp of a rejected one, so a correction subtracted twice (seed 3828). A late duplicate acceptance hid
  the one that explained a shortfall or preceded a count (seeds 10183 and 70432; 40151 for a cancellation). A count cleared the flag without having seen a rejected count (seed 38606).
- The first 3,000 seeds passed with the last three of those faults present. After a change, set `KUMO_LEDGER_SEED_COUNT` to 100,000 or more.
- `kumo check` found an issue that was `guaranteed` and then rejected: its writer had seen the reservation short, and a tentative inflow covered it.
- A count with `needs_recount` could at first go below the reserved quantity. Its figure is a guess, so only an exact count may.
- Shipment records were first limited to 1,000 per name. Each change copies them, so one batch could take over 300 MB (estimate). The limit is now 16 KiB.
- A correction at first skipped every receipt of a `condition_failed` batch, so that a second import added nothing. That dropped real
  receipts: a kit's assembly kept only its issues, and an import of over 10,000 lots, which share entries, lost its new lots. The rules now check each
  import marker, and record every other movement.
- Two devices that spelled out the corrections of a cause and of its consequence ended 60 too high, with no flag if 0.1.0 had written
  the batches. And `conflict.correct` repeated a duplicate correction that version 1 had listed as a conflict.
