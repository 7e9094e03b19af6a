# files10: Merged cells applied only to their first row

A model tester found it on 2dee6307.

- **How it showed.** The other rows were saved without a lot or a date.
- **Cause.** Merged ranges were not read.
- **Fix.** Each row gets the range's value. A merged quantity is refused.
- **Tests.** `crates/kumo-documents/src/spreadsheet/workbook/tests.rs`:
  `merged_cells_apply_to_each_row_unless_they_are_a_quantity`.
