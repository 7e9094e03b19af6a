# K52: a removed key could flag any row, which now stops protected stock

A model found it in the project's records. [k37](../k37-recount-flags.md) has the analysis.

- **Cause.** A `writer_revoked` entry flags its rows, because an honest tablet uploads the same bytes for goods that did move.
- **Fix.** Under rules 6, it flags no protected row of a site that its invitation excluded, unless an admin has changed that limit.
  A limited member's node also refuses to save, with `precheck=false`, an operation on a protected row of another site. That let a
  current member stop any row: `write_without_the_precheck_flags_no_protected_row_of_another_site` in the interface tests.
- **Failed attempts.** Flagging a rejected outflow only if it drew on a share missed an honest override that a removal had
  overtaken. In [the model](../../testing/escrow-model.md), others then took 3 units from a shelf of 2. Ignoring a share that it had not drawn on
  lost an honest count that showed a theft. Using the name's present limit lost the issues of a moved tablet ([record1](record1.md)).
- **Tests.** `protected_rows.rs` in the ledger tests: `removed_key_stops_no_protected_row_of_another_site`,
  `override_of_a_removed_member_stops_the_row_of_its_site`.
- **Open.** The key still flags unprotected rows, and protected rows of its own sites, which are all sites for an unlimited or moved member.
  No node can avoid that: a thief signs the same bytes as a crew that issued goods before it learned of the removal.
- **What stops a row.** A receipt that its writer saw applied is only a conflict: `receipt_of_a_removed_member_is_a_conflict_and_stops_no_holder`.
  An issue within the removed member's share could leave the other holders running if no count has followed it. That was rejected on paper:
  the balance would omit a known issue, so their deficit would be too small after any further loss.
- **Expected failure.** `fault_tests/escrow/removed_key_stops_protected_row.py` shows what remains.
