# browser4: A dialog that was closed during its checks lost its write silently

A model tester found it on 2dee6307.

- **How it showed.** No banner, message or write followed Save.
- **Cause.** The dialog returned early once it was dismissed.
- **Fix.** Closing it before the request is sent reports that nothing is saved.
- **Tests.** `crates/kumo-http/console/test/safeguards.test.js`: "a dialog that is closed during its checks reports that nothing
  is saved".
