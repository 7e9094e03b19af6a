# browser12: An override of a share looked like an ordinary issue

A model tester found it on 2dee6307.

- **How it showed.** History and the card showed no override.
- **Cause.** No description read `override_escrow`.
- **Fix.** An entry's details in History name the override.
- **Tests.** `crates/kumo-http/console/test/visibility.test.js`: "History shows that an issue overrode a share".
- **The card.** For a protected item, it reads the entry of each outflow that it shows, at two requests each. `crates/kumo-http/console/test/mistakes.test.js`: "the card shows that an issue overrode a share".
