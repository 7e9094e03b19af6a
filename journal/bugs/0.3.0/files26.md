# files26: A wide worksheet that is not imported refused the workbook

A model tester found it on 2dee6307.

- **How it showed.** A fridge log with 365 columns blocked the stock import.
- **Cause.** The column limit applied to every worksheet.
- **Fix.** It applies only to the selected one.
- **Tests.** `crates/kumo-documents/src/spreadsheet/workbook/tests.rs`: `column_limit_applies_only_to_the_imported_worksheet`.
