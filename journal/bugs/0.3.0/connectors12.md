# connectors12: a second scan was accepted after the dispatch was amended

A model tester found it on 2dee6307.

- **How it showed.** The camp got its goods twice, flagged.
- **Cause.** The receipt had expected 2 more than the amended dispatch. The draft took that for an early receipt of a part.
- **Fix.** The draft refuses a waybill whose lines match the digest of what a receipt expected.
- **After several parts,** no digest matches. Under rules 6, a transit row therefore records that its dispatch is amended, in 1 or 2 bytes, and the draft refuses then too.
- **Tests.** `stock_repairs/deliveries.rs` in the interface tests: `second_scan_is_refused_after_a_concurrent_amendment_of_the_dispatch`,
  `second_scan_is_refused_after_parts_and_a_concurrent_amendment_of_the_dispatch`.
