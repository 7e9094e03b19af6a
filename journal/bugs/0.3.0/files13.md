# files13: A formula without a stored result read as empty

A model tester found it on 2dee6307.

- **How it showed.** The lot or the date was missing, or was `0`.
- **Cause.** Only stored values were read.
- **Fix.** A formula without a result, or in a workbook that asks for recalculation, is refused.
- **Tests.** `crates/kumo-documents/src/spreadsheet/workbook/tests.rs`: `cells_read_as_they_are_shown_or_are_refused`.
