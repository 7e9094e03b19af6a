# crew-5: unambiguous CSV files are refused

- **Found by** a model tester.
- **Symptom:** three kinds of file that the 0.2.0 preview imports were refused as shifted.
- **Cause:** the check looked for commas whatever the delimiter, took any digits after a quantity for a fraction if
  every row had a trailing comma, and ignored the quotes of a cell without a space.
- **Fix:** it looks for commas only in a comma file, accepts a column of long codes, and honours two quoted cells.
- **Test:** `a_short_row_or_a_trailing_delimiter_does_not_make_other_cells_ambiguous`.
- **Cost:** if every quantity has an unquoted decimal comma with six or more digits, they read as the next column.
  The first limit, four digits, caused [convoys-4](convoys-4.md).
