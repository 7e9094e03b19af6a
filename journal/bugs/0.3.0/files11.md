# files11: Hidden rows and mixed dates of a workbook were read silently

A model tester found it on 2dee6307.

- **How it showed.** `waybill send` dispatched filtered rows, and a column of date cells and text swapped day and month.
- **Cause.** Row attributes were ignored, and date cells bypassed the check for mixed orders.
- **Fix.** Both are refused with their row numbers.
- **Tests.** `crates/kumo-documents/src/spreadsheet/workbook/tests.rs`: `hidden_rows_and_mixed_dates_are_refused`.
