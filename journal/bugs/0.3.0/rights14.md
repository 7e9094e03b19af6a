# rights14: a limited member booked another site's loss

A model tester found it on 2dee6307.

- **How it showed.** A tablet of `north` received 0 of 40 that travelled from `depot` to `south`.
- **Cause.** Only stock postings were checked.
- **Fix.** Expecting more than arrived needs `from` or `to`: in the precheck, and under rules 6 in the merge.
- **Tests.** `spenders.rs` in the ledger tests: `third_site_books_no_loss_of_another`.
- **The same kind.** A third site could book the loss by amending its receipt. Test: `third_site_books_no_loss_by_an_amendment`.
