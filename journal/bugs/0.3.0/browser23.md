# browser23: The Conflicts page hid the conflicts that its tab counted

A model tester found it on 2dee6307.

- **How it showed.** "Conflicts (2)" stood above an empty list.
- **Cause.** The tab counts every site, and the list has a Site filter.
- **Fix.** An empty list says that the filter hides open conflicts.
- **Tests.** `crates/kumo-http/console/test/visibility.test.js`: "Conflicts says that its filter hides conflicts".
- **Second fix.** Conflicts starts with all sites, and Recounts says when its filter hides rows. Under rules 5 and 6, `site` matches the site of an open task. `crates/kumo-http/console/test/sites.test.js`, and "the conflict of a task has its site, ..." in `crates/kumo-http/console/test/mistakes.test.js`.
