# fixes5: Some expiry dates of a workbook are still misread

- **Found by:** A model tester, on real processes of 2bcb908f. Release 0.3.0 has it too: [files9](files9.md) and [files11](files11.md) are incomplete.
- **Promise:** C13 and C14: a month is its last day, and a file with two readings is refused.
- **How it shows:** A month in the format `mmmm\ \d\e\ yyyy`, or in the built-in format 55 or 57, expires on its first day. A date cell whose day and month may be swapped is accepted beside the text `13 04 2038`, but refused beside `13/04/2038`.
- **Cause:** In `workbook/display.rs`, `shows_only_month` takes the escaped letter `\d` for a day, and gets "General" for those built-in formats. `is_numeric_date` does not split at spaces, which the date parser accepts.
- **The same kind:** A date cell in the format `d-mmm` or `yyyy` is imported with parts that its user does not see.
- **Script:** `fault_tests/file_import/workbook_date_differs_from_display.py`, also with `--trigger=builtin` or `--trigger=spaces`
- **Fix:** Escaped characters are no date parts, a format that may hide the year or the month is refused, and text dates may have spaces. The script tests it.
