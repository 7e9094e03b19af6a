# clients-16: rows above the header are dropped

- **Found by** a model tester.
- **Symptom:** a sheet that was sorted with its header imported one row of four, with exit code 0.
- **Cause:** any row above the header counted as a title.
- **Fix:** a row there with the form of data refuses the file. Other rows there get a warning.
- **Test:** `ambiguous_rows_are_errors`, `ignored_cells_get_a_warning`.
- **Cost:** a title that fills every required column, one of them with a plain number, is refused.
