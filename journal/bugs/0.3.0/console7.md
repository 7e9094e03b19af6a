# console7: Expiry followed the browser's clock

A model tester found it on f08ab6ee.

- **How it showed.** With a clock 400 days behind, expired insulin was proposed and unmarked. With one ahead, a usable lot had Dispose.
- **Cause.** The console called `Date.now()`.
- **Fix.** The status has `time_ms` and `hub_time_ms`, and `clock.js` derives every present time from them. With one hub, a device that is ahead equals a hub that is behind, and the precheck takes the later day. A lot that has expired by only one clock is therefore marked "may have expired", and is neither proposed nor offered for disposal. The tester's case of +400 days expected the hub's day, which would hide expired lots whenever the hub is behind. It now has two hubs, with the same assertions, and a new test covers one hub.
- **Tests.** `crates/kumo-http/console/test/browser_clocks.test.js`.
