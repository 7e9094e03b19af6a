# record4: Moving a site's escrow owner to another site stops that site's shares

A model tester found it on 9143f610.

- **How it showed.** An admin limited north's escrow owner to south. North's other tablet then received 100 protected units, and got
  no share, with all nodes connected. That tablet and the admin were told to ask the owner, whose own issue was `site_not_allowed`.
  No status listed a problem. docs/ledger.md says that the owner's node reserves shares for the site's devices, and names no such limit.
- **Cause.** `plan_shares` in `crates/kumo-ledger/src/escrow.rs` skips the sites that the owner may not use. `plan_transfers` passes
  a site on only if it has a new `escrow_owner`, or if the owner has lost the writer role.
- **Script.** `fault_tests/escrow/moved_owner_stops_shares.py`.
- **Fix.** Under rules 6, an owner's node passes each site that it may not use to the default owner, another admin, or a member of
  that site. So does a limited default owner. A designated owner gets its site only while it may use it.
- **Tests.** `site_limits.rs` in the ledger tests: `owner_that_has_lost_a_site_passes_it_on`. The script.
- **Cost and limits.** One `escrow.transfer` per site. It waits for the raise, because an admin on release 0.3.0 would pass the site back.
