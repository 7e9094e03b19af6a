# rights15: A clerk wrote under another clerk's name

A model tester found it on 2dee6307.

- **How it showed.** An issue inside a clerk's batch named another operator, and the stock card showed only that one.
- **Cause.** Only the outer `operator` was checked.
- **Fix.** Every nested `operator` must be the clerk.
- **Tests.** `crates/kumo-cli/tests/interface/accounts/clerk_rights.rs`: `clerk_uses_no_role_of_its_node_and_no_other_name`.
