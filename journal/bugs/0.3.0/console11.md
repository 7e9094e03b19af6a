# console11: An ended link locked all clerks out

A model tester found it on f08ab6ee.

- **How it showed.** After Require a PIN, a bookmark replaced the shared token by a dead one.
- **Cause.** The console stored a link's token before the node had accepted it.
- **Fix.** A link replaces a stored token only once the node has answered it with anything but a 401.
- **Tests.** `crates/kumo-http/console/test/owner_actions.test.js`: "clerks can sign in after a PIN browser has opened its ended link".
