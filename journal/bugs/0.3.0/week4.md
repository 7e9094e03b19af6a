# week4: an early receipt under a reused name flagged both sites until a count

A model tester found it on 2dee6307.

- **How it showed.** Both rows were right after the dispatch arrived, and kept `repeated_receipt`.
- **Cause.** The writer recorded that permanent cause for any earlier receipt of the name.
- **Fix.** If no digest matches, it records `stray_receipt`, which the dispatch ends.
- **Tests.** `receipts.rs` in the ledger tests: `dispatch_ends_the_flags_of_an_early_receipt_under_a_reused_name`.
