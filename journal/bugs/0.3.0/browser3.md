# browser3: Retry did nothing in a browser that requires a PIN

A model tester found it on 2dee6307.

- **How it showed.** Every press got a 403 that was not shown, and the next write dropped the issue.
- **Cause.** The retry did not ask for a sign-in, and showed only final refusals.
- **Fix.** It asks for the PIN, and shows every refusal.
- **Tests.** `crates/kumo-http/console/test/safeguards.test.js`: "a retry asks for the PIN".
