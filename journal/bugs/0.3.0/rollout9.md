# rollout9: refusals of protected stock named a remedy that did not work

A model tester found it on 2dee6307.

- **How it showed.** `stock.adjust` of an expired lot, and an outflow of an empty row, were blamed on the share.
- **Cause.** The escrow check came first, and had no exception for disposals.
- **Fix.** An adjustment of a held or expired lot needs no share. An empty row is `insufficient_stock`.
- **Tests.** `spenders.rs` in the ledger tests: `holder_with_a_wrong_clock_keeps_its_share_and_uses_the_time_of_a_hub`,
  `empty_protected_row_is_no_matter_of_shares`.
