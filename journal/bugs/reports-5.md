# reports-5: an unnamed column is dropped silently

- **Found by** a model tester.
- **Symptom:** two lots became one row, with no warning.
- **Cause:** the warning omitted empty column names.
- **Fix:** an unnamed column with any text gets the warning, by its number.
- **Test:** `ignored_cells_get_a_warning`.
- **Cost:** none.
