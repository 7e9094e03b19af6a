# files9: A workbook's expiry month meant its first day

A model tester found it on 2dee6307.

- **How it showed.** `Jul-38` expired 30 days earlier than in CSV.
- **Cause.** Every date cell was written with its day.
- **Fix.** A date that is shown without a day is read as a month.
- **Tests.** `crates/kumo-documents/src/spreadsheet/workbook/tests.rs`: `cells_read_as_they_are_shown_or_are_refused`.
