# browser22: A report said that an unknown site had no stock

A model tester found it on 2dee6307.

- **How it showed.** The catalogue name of a site gave an empty report.
- **Cause.** The page did not check the site.
- **Fix.** An empty report of an unknown site says so, or gives the code that belongs to the name.
- **Tests.** `crates/kumo-http/console/test/typos.test.js`: "a report tells an unknown site from one without stock".
