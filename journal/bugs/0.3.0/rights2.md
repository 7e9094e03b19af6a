# rights2: a rejected share had two spenders

A model tester found it on 2dee6307.

- **How it showed.** A hold rejected an offline owner's grant that its holder had spent, and the owner divided those units again:
  25 of 20.
- **Cause.** A reservation was checked like any claim.
- **Fix.** Under rules 6, a grant that the owner saw applied skips the hold, site and quantity checks. A holder's release
  subtracts a recorded quantity. A rejected outflow draws on its share, and flags the row.
- **Tests.** `spenders.rs` in the ledger tests: `grant_applies_despite_a_concurrent_hold`, `return_and_refill_commute`,
  `rejected_issue_draws_on_its_share_and_stops_the_row`.
- **Cost and limits.** About 3 bytes per release.
