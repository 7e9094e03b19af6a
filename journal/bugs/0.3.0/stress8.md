# stress8: A wide draft took 90 times its size in memory

A model tester found it on 2dee6307.

- **How it showed.** A `read` token aborted a hub with a header of 40 million commas.
- **Cause.** CSV files and JSON arrays had no limit on cells before parsing.
- **Fix.** Cells are counted before parsing, and a CSV row has at most 16,384 columns. An operation's array keeps only its
  first 1,000 elements while it is counted.
- **Tests.** `crates/kumo-documents/src/spreadsheet/workbook/tests.rs`: `files_past_a_limit_are_refused`.
- **Cost and limits.** Still open: a valid file of 262,000 rows takes 840 MiB.
