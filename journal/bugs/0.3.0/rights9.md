# rights9: A clerk on an admin's node changed an expiry date for every site

A model tester found it on 2dee6307.

- **How it showed.** A clerk's `lot.set` gave an expired lot a date in 2099, and another device issued it.
- **Cause.** The clerk's scope listed forbidden types and omitted `lot.set`. The ledger saw the node's admin role.
- **Fix.** A clerk's write is prechecked twice on a copy of the rows, as the node and as a plain writer. If only the latter is
  refused, the answer is 403.
- **Tests.** `crates/kumo-cli/tests/interface/accounts/clerk_rights.rs`: `clerk_uses_no_role_of_its_node_and_no_other_name`.
- **Cost and limits.** Two further prechecks of a clerk's operations that move no goods.
