# K52: a removed key could flag any row, which now stops protected stock

A model found it in the project's records. [k37](../k37-recount-flags.md) has the analysis.

- **Cause.** A `writer_revoked` entry flags its rows, because an honest tablet uploads the same bytes for goods that did move.
- **Fix.** Under rules 6, it flags no protected row of a site that its member could not use, unless it has rights in that row, or
  their release awaits a count.
- **Failed attempts.** Flagging a rejected outflow only if it drew on a share missed an honest override that a removal had
  overtaken. In [the model](../../escrow-model.md), others then took 3 units from a shelf of 2. Ignoring a share that it had not drawn on
  lost an honest count that showed a theft.
- **Tests.** `protected_rows.rs` in the ledger tests: `removed_key_stops_no_protected_row_of_another_site`,
  `override_of_a_removed_member_stops_the_row_of_its_site`.
- **Open.** The key still flags unprotected rows, and protected rows of its own sites, which are all sites for an unlimited member.
