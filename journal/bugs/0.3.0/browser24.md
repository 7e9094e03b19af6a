# browser24: An item got a second code without a warning

A model tester found it on 2dee6307.

- **How it showed.** An admin added `amox` beside `AMOX`.
- **Cause.** The check compared only the exact code.
- **Fix.** Add an item asks if an item has that code or name in any case.
- **Tests.** `crates/kumo-http/console/test/visibility.test.js`: "a second code of an item needs a confirmation".
- **Open:** An import of items gives no such warning.
