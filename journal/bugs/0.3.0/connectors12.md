# connectors12: a second scan was accepted after the dispatch was amended

A model tester found it on 2dee6307.

- **How it showed.** The camp got its goods twice, flagged.
- **Cause.** The receipt had expected 2 more than the amended dispatch. The draft took that for an early receipt of a part.
- **Fix.** The draft refuses a waybill whose lines match the digest of what a receipt expected.
- **Open:** If that waybill was received in several parts, no digest matches. The scan is saved and flagged.
- **Tests.** `stock_repairs/deliveries.rs` in the interface tests: `second_scan_is_refused_after_a_concurrent_amendment_of_the_dispatch`.
