# escrow4: a mistyped `escrow_owner` was accepted

A model found it by reading.

- **How it showed.** `site.set` with a name that no member has was applied, so no transfer could follow.
- **Cause.** The precheck did not compare the name with the members.
- **Fix.** It refuses a new owner as `not_found`, unless a member has had that name, or the name has a site limit.
- **Test.** `escrow_owner_must_be_a_known_name` in the ledger tests.
- **Cost.** A site catalogue with owners must be imported after its members.
