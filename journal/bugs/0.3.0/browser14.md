# browser14: Match on the Waybills page saved at once

A model tester found it on 2dee6307.

- **How it showed.** One tap joined a receipt to the wrong shipment.
- **Cause.** The button had no fields, so it opened no dialog.
- **Fix.** It opens a dialog that names the receipt, the waybill and its lines. A match is still not reversible.
- **Tests.** `crates/kumo-http/console/test/typos.test.js`: "a match on the Waybills page shows the shipment before it saves".
