# Ledger rules 5

## The problem

Rules 3 and 4 decided what a writer had seen by sums of 128-bit hashes, and matched handoffs in the rules, with a
permanent row for every request, offer and waybill. That had two costs.

- The truck's download grew from 2.9 to 46 MB, and its upload from 6.1 to 8.6 bytes per operation. The merge took 193 s
  instead of 27 s. With idempotency keys and counts, the sizes were 196 MB and 25 bytes.
- Each matching rule needed more rules. Stock was still wrong: a mistyped waybill and a cancellation made 100 units
  without a flag, and a mistyped offer left a loss that nothing could repair.

## The design

An entry states its own effects, as postings to stock, transit and loss accounts. An early receipt is negative transit, so
a receipt and its dispatch commute, and no rule matches them. Heuristics run on the writer's node, which records their
result. Whether a writer had seen everything is decided by counters per period, because a writer has seen every entry of
the periods before its own. `docs/formats/ledger.md` has the details.

| Rejected option | Why |
| --- | --- |
| Every outflow applies | Two clients that wait for confirmation would both get the last pallet. |
| A general causal test | Heads are a transitive reduction, so snapshots would need vector clocks of pruned entries. |
| Ordering by physical time in the rules | It needs each row's history, and correct clocks. A hub does it outside the rules instead. |
| Collecting what is causally stable | One lost tablet stops collection. |

## Results

Standard data at full size, with an issued key on every operation, 2% counts, every row counted, and the production
codecs. No network was involved.

| Measure | Rules 2 | Rules 5 | Budget |
| --- | --- | --- | --- |
| Upload, bytes per operation | 6.13 | 6.27 | That of rules 2: missed by 2% |
| Changed rows after four days, MB | 3.5 without counts | 5.11 | Near 3.5: missed |
| Snapshot after four days, MB | 5.0 without counts | 8.0 | 12 |
| Applying 240,000 confirmed entries, ms: least, median and most of 20 | 310, 471, 569 | 304, 477, 585 | 1.2 times |

The changed rows are 2.39 MB of open tasks, 1.28 of stock, 1.08 of receipt counters, 0.34 of transit and 0.02 of requests.
`observed_counts` accounts for 0.10 bytes of the upload.

The times are from `view_benchmark rules --items 500 --repeats 20`, alternately on a busy machine. The engine dominates
them. In that profile, the ledger's own `apply` and `declare_keys` have about three times the samples of rules 2: a stock
row has more integers, and every operation decodes to one general movement. Rules 2 spend more in the engine, on their
other rows. I did not optimize further.

With digest sets and rejected dispatches, at a load average near 100 on 32 cores, the least, median and most CPU times were:

| Workload | Rules 2, ms | Rules 5, ms | Ratio of medians |
| --- | --- | --- | --- |
| 500 items, 20 runs under `perf` | 367, 590, 734 | 360, 559, 666 | 0.95 |
| Standard, 15 runs | 495, 641, 805 | 500, 661, 822 | 1.03 |

## Receipt counters

A closed shipment costs 4 bytes for two periods: 3 for its sorted 40-bit hash, and 1 for a digest of its goods. I looked
for something cheaper, and kept it.

- **No counter.** A second receipt would become negative transit, which lists both rows, so the invariant holds for unique
  names. But its goods count twice until someone reverses it, and the precheck cannot refuse yesterday's waybill. With a
  reused name, the next dispatch cancels the negative line, and the rows are wrong and unlisted during that trip.
- **Recording only whether the writer saw the dispatch.** That rejects the second of two ordinary receipts, but not an
  early receipt that is concurrent with an ordinary one.
- **A 32-bit hash** saves 0.27 MB, and gives about one false flag per 5,000 receipts at two full periods.
- **No digest** saves 0.23 MB. The precheck would then refuse every early receipt under a recently used name.
- **A count's time in minutes** saves 0.06 MB, but flags a late record from the same minute.

The download takes 21 s on a field link, and runs beside an upload of 24 s. None of these would shorten the merge.

## Changes to the first design

- **Counters count operations, not entries.** Each posting then needs one read and one write of its row, and no set of
  rows per entry. A reversal of `[count, issue]` also negates the issue, instead of skipping it.
- **The writer period is the value of the type field.** It costs nothing after compression. Conflict rows and history
  entries then carry it, and `declare_keys` can tell the versions apart without a context.
- **One transit row per name.** A transaction cannot scan, but must find a name's open lines. The row is limited to
  512 KiB, and an entry above 1 KiB reads such rows one by one.
- **A cancellation beside a stray receipt.** Flagging when the cancellation finds an unmatched receipt depends on the
  order, and the offline camp's receipt usually comes second. A return now marks both rows, and a marked row is flagged
  while it has an early receipt. The flag ends by itself when that receipt is dispatched or reversed.
- **Partial deliveries set no flag** unless one repeats the goods of the previous receipt or follows a rejected one.
- **Only `entry.reverse` embeds an applied entry.** Otherwise a `conflict.resolve` with a wrong id would reverse it.
- **`item.set` with only `protected` starts no catalogue.** Protecting one item would have refused all others.
- **A row counts the policies in force,** so a movement in a database without any reads one more row instead of three.
- **Old requests are still recorded until period 2.** With a read-only table, two attempts that both followed the raise
  counted twice.

The goods model then found three wrong, unflagged rows:

- A version 1 acceptance that was corrected before its offer posted nothing, and could flag no row. I first made that a
  rejection, but then the other movements of its batch could never be corrected. Only the precheck refuses it now.
- A movement posted 0 because of a count that a waiver later dropped. An outdated posting of 0 now flags its row.
- An old correction that followed an old void had no rows to flag. A void of an old conflict now flags them.

## Bugs of earlier rules that came back

I ran the reproduction scripts of the earlier ledger bugs against these rules. Five had returned with the simplification.

| Bug | Fix |
| --- | --- |
| Without checksums, a claim acted on another task with the same UUID name. | Only a name that ends with a UUID has no stamp. A rejected creation with other content stamps the open task, which rejects operations that recorded none. That costs no bytes unless names collide. |
| A concurrent receipt hid the shortfall that a correction revealed. | The correction's writer requests a recount, unless the row has a rejected inflow that could explain the shortfall. |
| A client's own correction adjusted a row to cover its repeated issue, and the units stayed. | Such an adjustment flags its row. |
| Correcting a second import counted its receipts twice. | It only flags, whichever version wrote it. |
| A version 1 acceptance of an ended handoff could not be corrected. | The correction embeds the offer from history, and flags its rows. |

## Escrow shares

Equal shares among 1,200 writers are 0, so the holders are the members that are limited to the site. The owner never takes
back the share of a member that may still draw on it offline. I considered letting a holder return an oversized share, so
that the owner could divide it again. That leaves the holder with nothing if the link fails in between.

An audit against the first design found two gaps.

- **Protection alone did nothing.** It also needed an `escrow_owner` for each site, so two camps could still take the last pallet of a
  protected item. The admin that protects an item is now its owner wherever a site has none. Such an owner keeps no part of a site that has its
  own members, and a single pallet goes to one of them.
- **An override could take only the owner's part,** a ninth of a shelf with eight tablets. It may now take all that is on hand. The other
  holders' draws still apply, and a shortfall flags the row.

## Acceptances by name alone

An acceptance that was saved with `precheck=false` before its offer was visible stayed rejected, so that its bytes would determine its
postings. It flagged both rows, but 0.2.0 applied it, and backlogs need that code anyway. It now applies, and still flags.
