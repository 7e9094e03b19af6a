# console-8: An unlisted waybill without its lot was counted twice

A model tester found it. 30 of lot L7 were accepted without the lot, and then again from the list.

**Cause.** The ledger matches exact names, and nothing reported a near match.

**Fix.** The console marks a handoff that resembles an early receipt, and asks before either acceptance. Under the frozen rules 2, the API and two disconnected devices get no flag. [Rules version 3](../ledger/ledger-rules-3.md) flags them: `early_receipt_with_another_lot_than_its_offer_requests_recounts`.

**Test.** `crates/kumo-cli/console/test/previews.test.js`.

**Cost.** One list is read before each acceptance.
