# browser23: The Conflicts page hid the conflicts that its tab counted

A model tester found it on 2dee6307.

- **How it showed.** "Conflicts (2)" stood above an empty list.
- **Cause.** The tab counts every site, and the list has a Site filter.
- **Fix.** An empty list says that the filter hides open conflicts.
- **Tests.** `crates/kumo-http/console/test/visibility.test.js`: "Conflicts says that its filter hides conflicts".
- **Open:** The default filter still hides them, and the node's `site` filter for tasks was not changed.
