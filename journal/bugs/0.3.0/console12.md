# console12: An admin's receipt replaced the date of a lot with another spelling

A model tester found it on f08ab6ee.

- **How it showed.** A lot with two spaces or U+00A0 changed the date at every site, with no question.
- **Cause.** The console compared the typed lot with stored ones, and the node cleans names.
- **Fix.** `isSameName` compares every typed lot as the node stores it.
- **Tests.** `crates/kumo-http/console/test/owner_actions.test.js`: "an admin's receipt keeps the date".
