# browser35: Fields were too narrow on a phone

A model tester found it on 2dee6307.

- **How it showed.** A sheet showed 1250 as 12, and the report's Site field was 28 px wide.
- **Cause.** Neither had a minimum width.
- **Fix.** Both have one, and the filter wraps.
- **Tests.** `crates/kumo-http/console/test/visibility.test.js`: "a phone shows a whole quantity in a sheet, ...".
