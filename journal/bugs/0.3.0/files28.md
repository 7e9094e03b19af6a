# files28: A quoted CSV cell after a space kept its quotes

A model tester found it on 2dee6307.

- **How it showed.** `"north", "rice"` made the item `"rice"` with its quotes.
- **Cause.** The parser trims after it has parsed quotes.
- **Fix.** Such a cell is refused, and the message says to remove the space.
- **Tests.** `crates/kumo-documents/src/spreadsheet/workbook/tests.rs`: `quoted_cell_after_a_space_is_refused`.
