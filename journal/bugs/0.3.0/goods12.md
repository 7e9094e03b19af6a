# goods12: an amendment after its conflict's correction in one batch was missing from cards and reports

A model tester found it on 2dee6307.

- **How it showed.** The stock row was right. The card ended with `stock.unexplained`, and the report had the original quantity.
- **Cause.** The posting index read each conflict once before the batch, so the amendment seemed to change an open conflict.
- **Fix.** A conflict counts as closed for the later operations of the batch that closes it.
- **Stored runs.** Those of 0.3.0 have the omission. An upgraded hub rebuilds them, and a device replaces them ([reports7](reports7.md)).
- **Tests.** `stock_repairs/deliveries.rs` in the interface tests: `card_has_an_amendment_that_follows_its_correction_in_one_batch`. The goods model writes such batches.
