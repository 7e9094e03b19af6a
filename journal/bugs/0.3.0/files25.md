# files25: `--decimal-separator` had no effect on a workbook

A model tester found it on 2dee6307.

- **How it showed.** The text `1,200` stayed ambiguous with the option that the message advised.
- **Cause.** The option was set only for CSV.
- **Fix.** It applies to workbooks, whose numeric quantities with a fraction are refused first.
- **Tests.** `crates/kumo-documents/src/spreadsheet/workbook/tests.rs`: `decimal_separator_applies_to_text_and_to_no_number`.
