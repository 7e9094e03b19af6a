# console9: Issue stock reused the lots of another clerk's write

A model tester found it on f08ab6ee.

- **How it showed.** It proposed a lot that this write had emptied.
- **Cause.** A dialog took the derived values of any stored attempt, and a saved attempt could outlive its line in the banner.
- **Fix.** It takes only those of the same clerk and node, and checks again if a sign-in changes the clerk. The attempt is removed with its line.
- **Tests.** `crates/kumo-http/console/test/earlier_attempts.test.js`: "Issue stock proposes a lot with stock".
