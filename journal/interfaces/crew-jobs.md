# The crew's jobs: waybills, imports, stocktakes, amendments and exports

## Problem

A model that tried 0.2.0 as a new user found 7 of 22 jobs impossible and 11 painful. Receiving 25 lines offline took 1,400 typed
characters. Rules version 5 had the operations, but no screen or command used them.

All times here are of a debug build on a shared machine with a load average of 70 to 230, and single runs unless stated.

## Drafts

| Option | Result |
| --- | --- |
| Parse in each client | The importer was in the command, so the console would need a second one, and neither could check names against one view. |
| One write route per job | Each would need its own idempotency, precheck and retry handling. |
| The node returns operations, and the client saves them | Chosen. There is one write path, and the review before saving is free. |

A draft depends on the view, so a retry after a lost response can derive another body. The console stores the derived values
with the attempt. A stocktake is the dangerous case, because a stale count adds its variance: saving a sheet twice would add it twice.
Each row therefore has a stamp, and a lot that was counted since is skipped.

The console selects the earliest lots itself, although `first_expiring` does the same on the node. The clerk must see the lots
before the write. A draft route would remove this second implementation.

## Waybill codes

The content is compressed, and written in base 32, which survives Caps Lock and uses the QR code's alphanumeric mode. 25 lines
took about 380 characters, and 1,000 lines nine codes.

`BarcodeDetector` is missing from most browsers, and a live camera needs a secure origin, so the console takes a photograph and
the node decodes it. The test set had 120 synthetic photographs of 965-character codes, with rotation, perspective, blur, shade and noise.
No physical camera or scanner was tried.

| Decoder | Read |
| --- | --- |
| rqrr | 48 |
| quircs | 87 |
| quircs on the node, at up to four scales | 100 |

rqrr was the first choice. A release build aborts on a panic, so the node also got 823 images, some degenerate, and 3,000 mutated
workbooks. None caused one.

## Real files

OpenBoxes' catalogue of 729 medicines has an empty column of codes, so the names serve as codes. Its stock file has other column names,
no site, and dates that only some rows show to be in month-first order. Both import unchanged. 39 stock rows name items outside
that catalogue, and are refused until the stock file is imported as items too.

Of 132 variants of two small files, two were misread: a barcode with digit groups, and a code fence as an item. Both are fixed.
Reading `Batch` as the lot would have doubled a file that an earlier release had imported without that column, so that case is refused.

## Amendments

One batch reverses the entry and repeats it. The first version flagged every row of a partly issued receipt, since the balance is
negative between the two. One excess line also flagged all 50 rows of a 25-line waybill. Both were fixed in the ledger.
That design was later [replaced](../ledger/amendments.md).

## Speed at 1,000,000 stock rows

| Change | Before | After |
| --- | --- | --- |
| Expiring stock: one scan of the lots instead of a point read per row | 10.9 s | 0.23 to 0.30 s |
| Export: cards share their cursors | 98, 106, 109 s | 52, 52, 54 s |
| Export update: only the stock of changed cards | 18, 19, 23 s | 0.06 s each |
| Import of 100,000 rows: operations as raw JSON | 17 to 51 s | 18 to 56 s: no gain |

The export's runs alternated, and gave equal movements. Its first design enumerated cards from the period report. That omits an item
whose movements cancel, which a comparison of an updated export with a new one found.

In Chromium, each dialog and page took 0.1 to 1.0 s at both 1,000 and 1,000,000 rows. A search of all sites without a match took 0.2 and 4.5 s.

A second round used optimized builds, with three alternating runs each, at a load average of 74 or more.

| Change | Before | After |
| --- | --- | --- |
| Search: one comparison per item and lot, before any row is built | 0.87, 1.02, 1.04 s | 0.10, 0.10, 0.13 s |
| Export, the node's CPU: point reads keep their last page | 18.2, 17.9, 17.3 s | 9.9, 9.6, 8.9 s |
| Export, the command's CPU: rows as structs | 11.0, 11.5, 10.8 s | 9.2, 9.1, 8.6 s |
| Export, elapsed: those two, and overlapping requests | 33, 32, 34 s | 15, 12, 16 s |
| Import of 100,000 rows: that page, and fast paths for numbers and names | 5.8, 5.6, 5.6 s | 5.6, 5.2, 5.1 s |

All 200 sites have the same lots there. The search gains less if each lot is at one site, which was not measured.

A recall is now one search instead of one per site, so a device needs one round trip. It takes 0.04 s on an indexed hub. Just after
the import it took 1.3 s before, and 1.6 and 2.9 s after, so no gain is shown there: it replays what the index still lacks.

The import remains slow. Its profile is flat, and the node peaks at 5 kB per row. Typed rows instead of JSON values would lower both.

## Clerks

Replicated PIN hashes would give every device a list that falls to 10,000 guesses, so clerks belong to one node. The node checks
that a clerk's write names that clerk, instead of adding the name, so that the body of a retry stays the client's own.
A PIN attributes work. It does not protect a stolen device's data.
