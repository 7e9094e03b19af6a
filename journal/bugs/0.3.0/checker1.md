# checker1: A holder that a merge makes the escrow owner does not draw on its share

- **Found by:** A model tester, in a short record of `fault_tests/promise_check`, on a build with rules 6.
- **Promise:** Outflows draw on shares without naming them ([ledger.md](../../../docs/ledger.md#escrow)).
- **How it shows:** An offline tablet has an unconfirmed share of 30, and issues 10. Meanwhile the owner issues the other 30, and transfers the escrow to the tablet. The merge rejects the issue as `insufficient_stock`, although 30 units are on hand and reserved for the tablet. The row is flagged, so it needs a count.
- **Cause:** `withdraw_stock` in `kumo-ledger/src/rules/movement.rs` draws on a share only if the writer is not the owner at the entry's position. An owner claims unreserved stock, which excludes its own share.
- **Script:** `fault_tests/escrow/new_owner_ignores_own_share.py`
- **Fix:** Under rules 6, an owner's outflow draws on its own share first. Its precheck refuses an obsolete share, as a holder's does.
- **Failed attempt:** The rest of such an outflow was compared with unreserved stock that still included the drawn units. In the escrow model, an owner took 14 where 7 were its own. A holder's `override_escrow` had the same mistake, and passed with 11 of 10 units. Rules 6 now compare the whole outflow.
- **Tests:** `spenders.rs` in the ledger tests: `holder_that_a_merge_makes_the_owner_draws_on_its_share`, `owner_spends_no_share_that_precedes_its_loss`, `share_adds_nothing_to_the_stock_on_hand`. The promise check no longer has the label `OWNER_CLAIM`.
- **Cost:** One more row read per protected outflow of an owner.
