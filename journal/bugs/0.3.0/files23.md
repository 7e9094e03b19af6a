# files23: A date cell in `counted_at` was refused for having no time

A model tester found it on 2dee6307.

- **How it showed.** The message contradicted the cell.
- **Cause.** The time of every date cell was dropped.
- **Fix.** The refusal says that the cell has no time zone, and how to type it.
- **Tests.** `crates/kumo-documents/src/spreadsheet/workbook/tests.rs`: `count_with_a_hidden_zero_or_a_date_cell_is_refused`.
