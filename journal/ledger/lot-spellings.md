# Holds and the spellings of a lot

A held lot that was received again in another letter case was usable stock. A trace missed such a lot once it had no stock row and no date.
The rules compare exact names, and rules 1 to 6 are frozen.

| Option | Result |
| --- | --- |
| Ask in the console | Kept, since the other spelling also lacks the expiry date. Alone, it leaves out the API, imports and offline devices. |
| Refuse the receipt of another spelling | Not built. The goods have arrived, and the spelling may precede the hold or come from a merge. |
| Replace the spelling at the receipt | Not built. Names are documented as case-sensitive, and two offline nodes would choose differently. |
| **Let the precheck, the stock list and the recall compare folded lots** | Chosen. It does not depend on the order of the hold and the receipt. |

- **Distinct lots** such as `1-23` and `12-3` fold to one name. Different expiry dates separate them for a hold. A recall lists both, each with its `lot`.
- **Cost.** While any hold is open, the precheck of an outflow reads the table of holds once. That was not timed.
- **Limits.** A merge rejects only the claims on the exact name, although a recall lists the others. A hub of release 0.4.0 searches only for the spellings that have stock.
- **The unknown lot that read "on hold".** Its own hold gave it a row in `/v1/lots`, so the next trace took it for a known lot.
- **Tests.** `a_hold_stops_the_other_spellings_of_its_lot`, `a_recall_and_its_hold_include_the_other_spellings_of_a_lot` and `owner_actions.test.js`.
