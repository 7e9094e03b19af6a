# Ledger rules 7: parts, closed shipments, patches and orders

Rules 5 and 6 each rewrote the ledger, and most later bugs came from that. Rules 7 only add. [`versions.rs`](../../crates/kumo-ledger/src/versions.rs) lists each addition.
Models wrote and ran all tests here.

## The gate

- **No tag was left for a new type.** Types and integer fields share the tags below `40`, and all were taken. A field's tag cannot double as a type, because the operations of a batch have no
  separator. New types are therefore `1f`, then `55` and a number, which costs 3 bytes before compression.
- **The decoder gates, and not each rule.** An entry with a newer field must be `malformed` under rules 6 exactly where release 0.4.0 finds that, or a stolen key could split a mixed fleet.
  Scanning each entry for new tags would cost every apply, and truncating it changes which operations of a batch a rejection visits. The decoder takes the version instead.
- **Any raise changed an outcome.** An issued key that is used late is a first attempt only if its writer had seen "the last raise". After a raise to 7, a backlog of rules 6 would have become
  `retry_undecidable`. This was found by reading. Only a raise from below 6 counts now.

## Receiving in parts

Two releases asked the clerk whether the missing goods will follow. The second of two offline clerks truthfully says no, so 50 and 50 of 100 gave a stock of 50 and a loss of 50.

| Option | Result |
| --- | --- |
| Change only the console, so that it always records a part | In a model of three tablets with no mistake at all, 80 of 100 histories end with a flag or a conflict under rules 6. |
| A new type for parts | Cards, amendments, reports and checkers all select receipts by type. Not built. |
| Apply every concurrent part, and flag it | A whole waybill that is scanned twice before its dispatch would double the stock, where rules 6 count it once. |
| **A part carries the waybill's figure as `sent`** | It applies if it fits, with or without the dispatch. Chosen. |

A flag that must end by itself cannot be a stored cause. The stock row counts its **unverified lines**, as it counts early receipts. An exact fill verifies a line, and anything else that ends it
leaves the flag until a count.

A warning about unseen parts cannot help an offline clerk, so a closure's loss follows later parts by itself. That reuses the amendment with which an early acceptance follows its offer.
The posting index replays losses without the receipt counters, so those counters decide only flags and rejections.

The goods model found these in the first version, in 69 of 35,600 histories:

| Histories | Cause | Change |
| --- | --- | --- |
| 44 | One name had trips on two routes, or two trips at once. A closure took the other trip's goods, and a replay of one site disagreed. | The record is per route. Under a reusable name, a receipt with `sent` neither closes nor reduces a closure. |
| 14 | The same half was recorded twice, and filled the dispatch. | Two closures with equal goods flag the row, and so does a closure beside a return. **Two plain parts stay undetectable**, and the model no longer generates them. |
| 11 | A stock row outlived two periods. | That is needed while its line is open. The check allows it. |

Of 30,000 fresh histories, one then failed: a false return preceded its dispatch, so the closure beside it saw no record of it. It now reads the mark that a return leaves on its source.
The model of one camp passed 80,000 fresh histories.

Tests found three more. The replay of one site dropped a transit row that had only parts. A closure counted as a complete receipt, so the next part looked like its repetition.
A second scan of a shipment that had arrived whole passed the precheck under a reusable name, because `sent` stood in for the forgotten dispatch.

`kumo waybill receive` changed its default too. Keeping it, and sending `closes`, would have fixed the stock with no upgrade step. It would also have closed every shipment at its first part.

## Closed shipments

A row for each closed shipment would grow every device's view with its age, or forget the proof of delivery after two periods. The list reads the posting index instead, so it covers
all history on a hub, including that of earlier releases. The paper number is read from the entry. An offline device has only its site's postings, so it lacks the sender's figures, and the number
once the entry is pruned. Only the day of an open dispatch is in the view, because a camp needs its age offline.

The first version stored seconds, and broke the snapshot's budget of 26 bytes per open item. For 1,500 open tasks and handoffs, the snapshot has 38,773 bytes without a time, 38,981 with
the day, 39,267 with the hour, 39,600 with the minute and 39,826 with the second.

A page reads all of its site's postings. After 100,000 shipments of 5 lines from one depot to 150 camps, a page of 50 took 0.31 to 0.35 s at the depot and 0.07 to 0.08 s at a camp,
and one delivery note 0.09 s. After 1,000 shipments, each took at most 0.02 s. These are three HTTP requests each, to a hub on two cores beside other builds.

## Outdated counts

The counters of an outdated count do not show whether it missed another. Rejecting it would make a conflict of each count of a returning device. It now applies, but leaves a loss to the reconciler.
A surplus still applies at once: deferring it would reject the issues that rely on it.
On real processes, with 300 rows that two devices counted before the absent one issued from them, rules 6 left 300 conflicts. Rules 7 leave none, and every row equals its shelf (one run).

## `kv.patch`

The libraries for merge patches work on `serde_json::Value`, which rounds numbers and sorts members. Its features that prevent this would apply to the whole workspace, and outcomes would depend on
its version. The patch is about 100 lines on the existing tokenizer, and reads each value once.

## Orders

- The key is the ordering site and its name. With one global name, a dispatch that merges first could not tell whose order it serves.
- The row sums dispatches at the three places that change their transit. The model compares that sum with the transit rows.
- A merge never rejects a dispatch for its order, since the goods have left.
- The suggestion counts only the stock that is issued before it expires, as the days of cover do.

## A lost tablet and the raise

[An earlier attempt](../bugs/0.4.0/small-fixes.md) trusted the hub's wall clock. A hub now counts only the monotonic time of its own process, in which it has seen neither a contact nor a confirmed entry of the device,
and only answers so while it has a quorum. Storing that time across restarts was not built: a restart only delays the raise, and `kumo rules upgrade` needs no wait.
Only a unit test covers the 30 days, since no test can advance a process's monotonic clock.
