# stress8: A wide draft took 90 times its size in memory

A model tester found it on 2dee6307.

- **How it showed.** A `read` token aborted a hub with a header of 40 million commas.
- **Cause.** CSV files and JSON arrays had no limit on cells before parsing.
- **Fix.** Cells are counted before parsing, and a CSV row has at most 16,384 columns. An operation's array keeps only its
  first 1,000 elements while it is counted.
- **Tests.** `crates/kumo-documents/src/spreadsheet/workbook/tests.rs`: `files_past_a_limit_are_refused`.
- **Cost and limits.** A valid file of 262,000 rows still took 826 MiB, in the nodes of a map per row and several per operation. Rows and receipts
  are now plain vectors and structures: 197 MiB for stock, 311 for items and 327 for a stocktake (one run each). `largest_draft_exhausts_memory.py` failed first.
