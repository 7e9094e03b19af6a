# files5: a blank row wrote off its shelf

A model tester found it on 2dee6307.

- **How it showed.** 60 of 100, with no warning.
- **Cause.** Blank rows were dropped before grouping.
- **Fix.** The draft refuses a lot with both kinds of row, and names them.
- **Tests.** The script `stocktake_blank_row_written_off.py`.
