# browser32: Save ignored a line that was typed but not added

A model tester found it on 2dee6307.

- **How it showed.** The line was missing from the receipt.
- **Cause.** The sheet read only its added lines.
- **Fix.** A sheet is refused while its new-item field has text.
- **Tests.** `crates/kumo-http/console/test/typos.test.js`: "a receipt is not saved while a line is typed but not added".
- **Second fix.** Escape keeps a filled sheet. A paper number of an open shipment from the site, or among the device's last 1,000 entries, needs a confirmation. The view does not keep the numbers of received shipments. `crates/kumo-http/console/test/deliveries.test.js`: "Escape keeps ..." and "a paper number ...".
