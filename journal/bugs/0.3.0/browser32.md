# browser32: Save ignored a line that was typed but not added

A model tester found it on 2dee6307.

- **How it showed.** The line was missing from the receipt.
- **Cause.** The sheet read only its added lines.
- **Fix.** A sheet is refused while its new-item field has text.
- **Tests.** `crates/kumo-http/console/test/typos.test.js`: "a receipt is not saved while a line is typed but not added".
- **Open:** Escape still discards a filled Send dialog (`known.test.js`), and a paper number can be used twice with no question.
