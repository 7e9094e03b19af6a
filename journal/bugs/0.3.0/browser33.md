# browser33: The header, Require a PIN and the reboot alert ignored the accounts' state

A model tester found it on 2dee6307.

- **How it showed.** The header offered "Sign out Lea" after her session had ended. A PIN could be required with no clerk. The alert's button failed in a PIN browser.
- **Cause.** The header read the stored name instead of the session, and the alert read the node's roles instead of the token's scope.
- **Fix.** The header offers **Sign in**, and **Continue as the owner** if the browser has that token. Requiring a PIN needs a clerk. The alert, and a sign-in without clerks, name the owner's link.
- **Tests.** `crates/kumo-http/console/test/accounts.test.js`.
