# console10: Amending a partial delivery booked a false loss

A model tester found it on f08ab6ee.

- **How it showed.** All 100 arrived, and 54 were listed as lost.
- **Cause.** A part expects its typed quantity, and the draft amended only the quantity.
- **Fix.** The draft also amends `expected` if the receipt has no loss and its shipment still has that line in transit. A part that was typed as the whole equals a complete receipt, so the request has `partial`, and the dialog a box. For a name that can be reused, the draft reads the later entries, to exclude another trip.
- **Tests.** `crates/kumo-http/console/test/amended_parts.test.js`.
