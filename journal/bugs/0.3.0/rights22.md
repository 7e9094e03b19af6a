# rights22: A restart ended a PIN lockout

A model tester found it on 2dee6307.

- **How it showed.** With restarts, 20 wrong PINs were checked in one second.
- **Cause.** Attempts were counted only in memory.
- **Fix.** The count is stored in `accounts.json` before the PIN is checked, and the delay restarts with the node.
- **Tests.** `crates/kumo-cli/tests/interface/accounts/clerk_rights.rs`: `wrong_pins_are_counted_across_restarts`.
- **Cost and limits.** One file write per sign-in.
