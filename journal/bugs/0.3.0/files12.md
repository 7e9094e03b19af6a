# files12: A workbook's unnamed last column was dropped with no warning

A model tester found it on 2dee6307.

- **How it showed.** Its lots were merged into one row without a lot.
- **Cause.** A workbook's header had no trailing empty cells.
- **Fix.** The header is padded to the widest row, as in CSV.
- **Tests.** `crates/kumo-documents/src/spreadsheet/workbook/tests.rs`: `cells_read_as_they_are_shown_or_are_refused`.
