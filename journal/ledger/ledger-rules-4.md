# Version 4 of the ledger's rules

## Problem

[Version 3](ledger-rules-3.md) was frozen with open bugs. Version 4 fixes some in the same code, behind `is_version_4`. Operations and existing rows keep
their encoding, so a raise converts nothing. `tests/ledger/version_differences.rs` runs each bug's history under both versions.
Version 4 is frozen too: `tests/ledger/frozen.rs` pins random histories, and a short one for each difference. Disabling any one version check of the rules changed a checksum.

| Change | Bugs |
| --- | --- |
| Every flagged row takes a count below its reservations, and refusals cannot block a holder. | [shelves-5](../bugs/shelves-5.md), [shelves-8](../bugs/shelves-8.md) |
| A corrected offer takes its acceptance from a cancelled one. | [shelves-6](../bugs/shelves-6.md) |
| An offer that has seen its early receipt flags a counted source. | [stores-1](../bugs/stores-1.md) |
| Legacy backlogs and conflicts | [ledger-11](../bugs/ledger-11.md), [ledgercheck-2](../bugs/ledgercheck-2.md), [ledgercheck-3](../bugs/ledgercheck-3.md) |

## Failed attempt: counts end the doubt about a waybill

Under version 3, one doubtful trip flags every later trip of its waybill ([waybills-1](../bugs/waybills-1.md), [waybills-2](../bugs/waybills-2.md),
[shelves-1](../bugs/shelves-1.md)). The attempt ended the doubt with an offer whose writer saw no open handoff, early receipt or rejected offer, and saw both sites
counted after the last doubtful step. The offer recorded a hash of the causes and the counts, which its final position had to match.

The wrong guess was that such an offer is a new shipment. It can be the late record of goods that both counts include, and it can follow any number of trips.
Model testers showed wrong stock with no flag in three rounds, each time where version 3 flags:

| Find | Trigger | Patch |
| --- | --- | --- |
| [depots-1](../bugs/depots-1.md), [depots-4](../bugs/depots-4.md) | A refused offer or acceptance | Counting the missing offers failed three times. A dropped step or a removed early receipt then made the doubt permanent. |
| [convoys-6](../bugs/convoys-6.md) | A refused acceptance without a route | Doubt under that name became permanent. |
| [stores-1](../bugs/stores-1.md) | An applied or resolved acceptance whose offer is still missing | None |

The last form passed 40,000 differential histories against version 3, whose generator had neither a returned truck nor a resolved conflict.

A needless flag costs a count, and a missing one is a wrong answer. So the change is undone, with its table and the offer's hash: **doubt is permanent, as under version 3.**
`version_4_flags_every_row_that_version_3_flags` now compares every flag, and no longer only those of wrong rows.

The cost is that even a regular trip can start a lasting doubt. If a waybill was delivered before, an early receipt puts it in doubt, although exactly one later offer
matches it in full and no other record of that name is open. `known_issue_an_early_receipt_of_a_reused_waybill_flags_every_later_trip` has that history.
Not starting a doubt there was not tried, and needs a new rules version.

Rejected options:

- No state, and flags only at the ambiguous step. Closing the leftover handoff after the recount then creates goods silently ([shelves-3](../bugs/shelves-3.md)).
- Ending the doubt when neither row is flagged. Two waybills of one depot would keep each other in doubt.

## Promises that no rules can keep

- **"Accepting a waybill again is `not_found`."** With another quantity, the entry equals that of a second shipment that precedes its offer. Names are promised to be
  reusable and such goods to be usable at once, so refusing it was a bug ([K19](../bugs/k19.md)). The rules refuse the last quantity, and the precheck [every earlier one](../bugs/contract-2.md). Any other applies with a flag.
- **A second report of one truck, while the next is under way.** On a device that has every record, it has the bytes of the next truck's right report, which must
  apply and have no flag. The releases end that handoff too.
- **A general repair of a false loss** needs a new operation. Guessing which handoff a retry meant [failed](../bugs/goods-model-seeds.md).
- **"Corrections give the same stock in any order."** This holds on flagged rows too, and the goods model checks it, except for conflicts of version 1 that
  share a handoff's name. Version 1 stored neither the offer that an acceptance meant nor an index of rejected offers, so the rules learn of a candidate only when it is corrected.

## Evidence

Before that attempt was undone, the goods model passed the 101,000 seeds from 25,000,000: 242,000 conflicts, 36,000 guaranteed issues and 809,000 comparisons of an unflagged row with its shelf.
It also passed 15,000 seeds with a raise from version 3. Earlier runs found three wrong lists of handoffs, receipts or losses after a retry, and no wrong stock row.

A later run from 30,000,000 found [two more violations](../bugs/goods-model-seeds.md), so further seeds will probably find others.

Sequential seed 27,000,627 has a needless flag: a restored device counts before it has its lost first attempt, and that duplicate merges after the count.
The duplicate is concurrent with the count, so the flag was left.
