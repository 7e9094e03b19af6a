# browser19: A token replaced a clerk of the same name

A model tester found it on 2dee6307.

- **How it showed.** Adding a read-only token named Mary deleted the clerk Mary.
- **Cause.** Adding an account replaced any account of that name.
- **Fix.** A name of the other kind of account is a 409 `already_exists`.
- **Tests.** `crates/kumo-cli/tests/interface/accounts/clerk_rights.rs`: `clerk_uses_no_role_of_its_node_and_no_other_name`.
  `crates/kumo-http/console/test/accounts.test.js`: "a token does not replace the clerk of its name".
