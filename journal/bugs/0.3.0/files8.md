# files8: A workbook's number format changed a lot's name

A model tester found it on 2dee6307.

- **How it showed.** `00417` became `417`, and 24117 in a localized General format became a date.
- **Cause.** Cells were read without their formats.
- **Fix.** Zero padding is applied, localized names of General are recognized, and any other format in a column of names is
  refused. So is a `counted` of 0 that its format hides, which looks like a row that was not counted.
- **Tests.** `crates/kumo-documents/src/spreadsheet/workbook/tests.rs`: `cells_read_as_they_are_shown_or_are_refused`.
