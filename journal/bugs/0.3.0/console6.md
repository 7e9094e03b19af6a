# console6: A page that was closed during the checks left no trace of its write

A model tester found it on f08ab6ee.

- **How it showed.** Nothing was saved, and no banner said so.
- **Cause.** Only the dialog's `close` event recorded the write.
- **Fix.** Save stores the message until the attempt itself is stored, and the next page reports what is left. `pagehide` would miss a killed browser.
- **Tests.** `crates/kumo-http/console/test/reported_outcomes.test.js`: "the banner lists an issue whose page was closed".
