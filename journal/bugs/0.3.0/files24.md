# files24: a sheet was refused for an item named "total"

A model tester found it on 2dee6307.

- **How it showed.** The node refused its own sheet.
- **Cause.** The check for totals ignored stamps.
- **Fix.** It skips stamped rows.
- **Tests.** The script `stocktake_sheet_refused_as_total.py`.
