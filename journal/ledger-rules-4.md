# Version 4 of the ledger's rules

## Problem

[Version 3](ledger-rules-3.md) was frozen with open bugs. Version 4 fixes them in the same code, behind `is_version_4`. Operations and existing rows keep
their encoding, so a raise converts nothing. `tests/ledger/version_differences.rs` runs each bug's history under both versions.

| Change | Bugs |
| --- | --- |
| Counts end the doubt about a waybill. | [waybills-1](bugs/waybills-1.md), [waybills-2](bugs/waybills-2.md) |
| Every flagged row takes a count below its reservations, and refusals cannot block a holder. | [shelves-5](bugs/shelves-5.md), [shelves-8](bugs/shelves-8.md) |
| A corrected offer takes its acceptance from a cancelled one. | [shelves-6](bugs/shelves-6.md) |
| Legacy backlogs and conflicts | [ledger-11](bugs/ledger-11.md), [ledgercheck-2](bugs/ledgercheck-2.md), [ledgercheck-3](bugs/ledgercheck-3.md) |

## When doubt ends

A count repairs a stock row. What it leaves is a record that can move the counted goods again: an open handoff, an early receipt or a rejected offer. Hence the
invariant: **a waybill flags both sites at every step, until an offer is written whose writer saw no such record, and saw both sites counted after the last
doubtful step.** That offer is a new shipment, and no older report can take it unnoticed, since a concurrent or corrected step of a reused waybill renews the doubt.

The rule does not depend on what caused the doubt, which is where five earlier patches failed. The offer records a hash of the causes and the counts, and the
doubt ends only if its final position has the same hash.

A model tester found two holes. A missing offer is a leftover too, and can follow any number of trips. Counting them
failed three times, so a dropped step or a removed early receipt makes the doubt permanent ([depots-4](bugs/depots-4.md)).
A waybill whose doubt has ended counts as reused ([depots-1](bugs/depots-1.md)). After a refused end with no route, doubt stays permanent ([convoys-6](bugs/convoys-6.md)).
The goods model now has refused offers, late offers and reuse before a raise.

Rejected options:

- No state, and flags only at the ambiguous step. Closing the leftover handoff after the recount then creates goods silently ([shelves-3](bugs/shelves-3.md)).
- Ending the doubt when neither row is flagged. Two waybills of one depot would keep each other in doubt.
- Adding the causes to the waybill's sum of steps. That sum affects quantities, and stock cards skip refused entries.

## Promises that no rules can keep

- **"Accepting a waybill again is `not_found`."** With another quantity, the entry equals that of a second shipment that precedes its offer. Names are promised to be
  reusable and such goods to be usable at once, so refusing it was a bug ([K19](bugs/k19.md)). The rules refuse the last quantity, and the precheck [every earlier one](bugs/contract-2.md). Any other applies with a flag.
- **A second report of one truck, while the next is under way.** On a device that has every record, it has the bytes of the next truck's right report, which must
  apply and have no flag. The releases end that handoff too.
- **A general repair of a false loss** needs a new operation. Guessing which handoff a retry meant [failed](bugs/goods-model-seeds.md).
- **"Corrections give the same stock in any order."** This holds on flagged rows too, and the goods model checks it, except for conflicts of version 1 that
  share a handoff's name. Version 1 stored neither the offer that an acceptance meant nor an index of rejected offers, so the rules learn of a candidate only when it is corrected.

## Evidence

The goods model passed the 101,000 seeds from 25,000,000: 242,000 conflicts, 36,000 guaranteed issues and 809,000 comparisons of an unflagged row with its shelf.
It also passed 15,000 seeds with a raise from version 3. Earlier runs found three wrong lists of handoffs, receipts or losses after a retry, and no wrong stock row.

A later run from 30,000,000 found [two more violations](bugs/goods-model-seeds.md), so further seeds will probably find others.

Sequential seed 27,000,627 has a needless flag: a restored device counts before it has its lost first attempt, and that duplicate merges after the count.
The duplicate is concurrent with the count, so the flag was left.
