# browser18: A stocktake in one tab erased the figures of another

A model tester found it on 2dee6307.

- **How it showed.** After a reload, only the last tab's figures remained.
- **Cause.** Each keystroke stored the tab's whole sheet, and saving removed the whole key.
- **Fix.** A keystroke replaces one stored line. Saving or discarding removes only the figures that the tab shows.
- **Tests.** `crates/kumo-http/console/test/typos.test.js`: "a stocktake keeps the figures of another tab".
