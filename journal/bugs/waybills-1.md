# waybills-1: one doubtful trip flags every later trip of its waybill (open)

A model tester found it on real processes. Rules versions 3 and 4 have it.

- **Cause.** The fix of [pallets-2](pallets-2.md) made doubt about a waybill permanent. That also broke the script of [shelves-1](shelves-1.md).
- **Failed attempt.** Counts of both sites ended the doubt. That [gave wrong stock with no flag](../ledger/ledger-rules-4.md), and was undone. The next shipment needs a new name.
- **Test.** `known_issue_an_early_receipt_of_a_reused_waybill_flags_every_later_trip`.
