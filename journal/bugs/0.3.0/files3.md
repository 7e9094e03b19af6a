# files3: an offline camp could not receive a waybill with a newly catalogued name

A model tester found it on 2dee6307.

- **How it showed.** The receipt was `unknown_item` or `unknown_site`. The command said that nothing was saved, but had saved the expiry dates.
- **Cause.** The precheck compared scanned names with an old catalogue, and the dates had their own request.
- **Fix.** The draft of a scanned waybill then has an `instance`, which exempts its route and its listed lines. The node removes it before signing. The command saves the receipt and the dates in one request.
- **Tests.** `stock_repairs/deliveries.rs` in the interface tests: `scanned_waybill_is_received_although_the_catalogue_lacks_its_names`.
