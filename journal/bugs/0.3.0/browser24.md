# browser24: An item got a second code without a warning

A model tester found it on 2dee6307.

- **How it showed.** An admin added `amox` beside `AMOX`.
- **Cause.** The check compared only the exact code.
- **Fix.** Add an item asks if an item has that code or name in any case.
- **Tests.** `crates/kumo-http/console/test/visibility.test.js`: "a second code of an item needs a confirmation".
- **Imports.** The draft warns of a new item whose code or name is another's code or name, in the catalogue or the file. `crates/kumo-http/console/test/sites.test.js`: "an import warns of an item's second code".
