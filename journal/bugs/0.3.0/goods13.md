# goods13: `first_expiring` skipped a lot that the same write had received

Two model testers found it on 2dee6307, as goods13 and rights20.

- **How it showed.** A batch or an NDJSON body received a lot that expires first, and its issue took a later lot.
- **Cause.** Preparation listed the lots in the view before the write.
- **Fix.** It adds the keys that the write's transaction has, through `Transaction::list_written_keys`.
- **Tests.** `protected_stock.rs` in the interface tests: `first_expiring_takes_a_lot_that_the_same_write_has_received`.
- **Cost and limits.** A `first_expiring` issue scans its item's lots twice, and its write sorts its keys once.
