# files29: A row of column names was saved as an item or a site

A model tester found it on 2dee6307.

- **How it showed.** Two joined lists gave an item `item`, and swapped columns below it.
- **Cause.** Only an identical header was skipped.
- **Fix.** A later row that has only column names is refused.
- **Tests.** `crates/kumo-documents/src/spreadsheet/import/tests.rs`: `catalogue_refuses_error_values_and_a_second_header`.
- **Cost and limits.** A single word such as `Warehouse` still reads as a name.
