# A second trial of the crew's week

**The tester is a model** that had written none of the product, and had read only the manual. It used the release build of `ae8b58c9`,
three hubs and six devices in three camps, OpenBoxes' files, and Chromium at 820 by 1,100 pixels. Two camps were cut off in the middle, one of
them with its two tablets apart. It simulated no days, and used no physical scanner, camera, printer or tablet. An action is a tap, a scan or a filled field.

## Jobs

| Job | Verdict | Actions | Evidence |
| --- | --- | --- | --- |
| Catalogue of 729 items | Easy | 4 | The preview used a fifth of the dialog's width. |
| Opening stock, CSV and workbook | Easy | 6 | The site field appears only after an error. The file must be imported as items first. |
| Mistyped item | Easy | 1 | `morph` offered three morphines, and created nothing. |
| Send 25 lines | Easy | 5, and 1 per line | |
| Receive them offline, with a short, a missing and an excess line | Easy | **3, and 1 per differing line** | A second scan on another tablet was refused after the merge. |
| Match a stray receipt | Easy | 1 | Both sites then need a recount. |
| Stocktake on screen, or by CSV | Easy | 3, and 1 per lot | The balance was right beside a second offline tablet's issues. A sheet counted once. |
| Issue the earliest expiry | **Wrong** | 5 | Fault 2 |
| Receive a lot with its expiry | **Impossible** for a clerk | | The form had no such field, and a device's import dropped the dates. |
| Recall | **Wrong** | 6 | Fault 1 |
| Protect the last pallet | Easy | 2 | Both offline camps were refused all 380 vials, and had 54 per tablet. `kumo demo` shows it. |
| Amend 400 to 40 | Easy | 4 | The loss of 360 disappeared. |
| Decide one conflict | Painful | 1 | Conflicts, history and cards showed only codes, such as `RZ479`. |
| Clerk's PIN, offline | Easy | 3 | History named the clerk. Each tablet needs its own list. |
| Limited invitation, read-only token, removal | Easy | 1 command each | Each forbidden write was refused. |
| Site report and chart | Painful | 2 | Its columns wrapped on an upright tablet. `--to 2027-01-09` was refused for lack of a time. |
| Own site's card and report, offline | **Impossible** | | After 1.6 million entries, both were `pruned`. |
| SQLite export | Easy | 1 command | Movements and stock both summed to 200,159. |

## Faults

1. **A recall omitted a patient.** An offline camp issued 7 through the API while an admin held the lot. The hold rejected that issue, so
   the recall did not list it, although the manual says to trace again for exactly these. It now lists open conflicts.
2. **An offline camp issued the wrong lot first.** The printed waybill had a new lot's expiry date, but its QR code did not. The camp
   treated the lot as undated. The code now carries the dates.
3. **A sent waybill seemed to vanish,** because the catalogue's search text still filtered the page.

## Decisions

- **Who sets an expiry date.** "The earliest date wins" merges without conflicts, but lets one stolen tablet expire every lot. A writer
  therefore only fills in a missing date of a named lot. It is an entry of its own, so a second, different date does not reject the goods.
- **A movement just after a count.** The dialog asks only if the count's variance can contain it. The first version read the row before
  each write. Five retry tests failed, because a paused node then blocked the write before it was recorded as an attempt. It now uses the shown row.
- **Offline cards** have [their own entry](../ledger/site-index.md).
- **Browser tests** already ran their files concurrently, but one file had 23 tests in sequence. With that one divided into four, all 110
  took 78 s at a load average of 140. They took about four minutes before.

## Still open

- Clerks are registered per device, for the [earlier reason](crew-jobs.md#clerks).
- A received shipment's waybill cannot be printed again, and its card shows the shipment's code instead of the paper number.
- A device cannot amend or reverse an entry that it has pruned, although its card shows that entry.

## The second trial

Another model repeated the jobs from the manual alone, on 00be4178, with one hub, four devices and a partition. A waybill of 25 lines took three
actions. It did not try the demo, a camera, old cards or a million rows. Each of these finds was seen once, and all are fixed.

The depot has 1,000 each of A01 to A25, and both devices are limited to their sites. Offline, the depot sends 40 of each, but 400 of A05. The
camp receives 40 of A05 and 38 of A02.

| Steps | Result |
| --- | --- |
| The depot downloads a stocktake sheet, issues 5 of A12, and uploads a count of 950. A hub amends A05's dispatch to 40. | A12 changes from 945 to 950. Its row was flagged already. |
| The depot amends that dispatch itself. | It is refused, because it may not change the camp's stock. |
| The camp amends A02 to 39. | All 25 rows need a recount. |
| A20 is used up, and a hub amends A05. | It is refused for A20, until the clerk overrides that. |
| A site has an expired, a held and a usable lot. | Days of cover count all three. |
| An invitation names an unknown site. | It is accepted. |

The first four had one cause, and [amendments](../ledger/amendments.md) were redesigned for it.

- **Days of cover** now use the present stock without expired and held lots. A past closing balance has no lots, so it could not omit those.
- **Opening stock and disposals** were both `adjusted`, and now have their own columns. Adding an import to `opening` was the alternative, but
  one period's `closing` would then differ from the next one's `opening`. Adding disposals to `lost` would have made that differ from the list of losses.
- **An unknown site** is refused by the precheck of `member.set_sites`, so the invitation and the plain operation agree.

## The third trial

A model that had written none of the fixes repeated the jobs on b25d9962, with three hubs, six separated devices and Chromium at 820 by 1,100 pixels. No job
was wrong or impossible. A waybill took three actions, and one for each differing line. Ten cases of concurrent amendments, reversals and counts were right or flagged.

| Find | Result |
| --- | --- |
| A search on one page made the next look empty. | Each page starts without one. |
| The refusal of an expired lot named `stock.adjust`. | It names the Lots page. |
| A barcode wrapped after 12 digits, and a reversal was listed without its goods. | Fixed |
| An excess shows as a negative loss. | The manual says so. |
| A dispatch that is amended before its receipt merges needs a second amendment. | Still so. The list of such receipts now explains it. |
| Cards and early receipts show a shipment's code, and not its paper number. | Open |

### Verdicts on the release candidate

The same model ran the jobs again on f7370e28, and saw the fixes above work. It used the manual, and read none of the console's code. The depot's and one camp's
devices were limited to their sites, and each device was cut off from all others. It did not try a camera, a workbook, a stray receipt, the demo, old cards or a million rows.

| Job | Verdict | Evidence |
| --- | --- | --- |
| Catalogue and opening stock | Easy | It imported 814 items from three files. `morph` offered three morphines, and created nothing. |
| Receive 25 lines offline | Easy | **8 actions with 5 differing lines.** A second scan was refused. |
| Amend a received line, offline | Easy | 38 became 39. No other row changed, and none was flagged. |
| Amend a sent line | Easy after the merge, painful before it | The limited depot changed 400 to 40, and the loss of 360 disappeared. Before the merge, it takes two amendments. |
| Stocktake on screen and by CSV | Easy | Both balances equalled the shelf. Both rows that moved within minutes of their count were flagged. |
| Expiry | Easy | A new lot's date travelled in the waybill's code, and that lot was issued first. The expired one was refused, and disposed of. |
| Recall | Easy | The trace listed both offline issues, one as an open conflict. |
| Protected insulin | Easy | Two offline devices were each refused 380 vials, and took their 126. The merge left 128. |
| Reverse an entry | Easy | The card shows both lines, and the report neither. |
| Conflicts | Easy | One was recorded and one closed, each with the previewed result. |
| Clerks | Easy | A write needed the PIN offline, a wrong one was refused, and history named the clerk. |
| Reports | Easy | All 102 lines of three sites added up to the stock, and were equal on a hub and a device. |
