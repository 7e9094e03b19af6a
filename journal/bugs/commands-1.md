# commands-1: a note with a line break refuses a valid export

- **Found by** a model tester.
- **Symptom:** `"keep dry⏎checked",WFP,2027-05-01` failed with "a quote joins 2 rows".
- **Cause:** the fix of clients-5 took the cells after the note for a row, and a date or `A1` in any required column for
  a quantity.
- **Fix:** only a number in the `quantity` column makes a row. A record with all its cells is not compared by line if
  the last line of its quoted cell has no delimiter.
- **Test:** `the_cells_after_a_multiline_note_are_no_row`.
- **Cost:** a note whose last line has a delimiter is still refused if that puts a number into the `quantity` column.
