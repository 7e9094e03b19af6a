# files26: A wide worksheet that is not imported refused the workbook

A model tester found it on 2dee6307.

- **How it showed.** A fridge log with 365 columns blocked the stock import.
- **Cause.** The column limit applied to every worksheet.
- **Fix.** It applies only to the selected one.
- **Tests.** `workbook_wide_other_worksheet_refused.py`.
