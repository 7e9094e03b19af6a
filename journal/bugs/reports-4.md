# reports-4: an unquoted comma shifts a row

- **Found by** a model tester.
- **Symptom:** `north,rice,1,200,` saved 1 with the note 200.
- **Cause:** empty cells beyond the header were ignored.
- **Fix:** `spreadsheet/shifts.rs` refuses a longer row that a shift could explain, and a digit group after the quantity
  in a longer row or an unnamed column. Refusing every ragged row would have refused harmless trailing delimiters. A
  file whose rows all have exactly the cells of a fully named header is valid CSV, and is read as such.
- **Test:** `ambiguous_rows_are_errors`, `trailing_delimiters_and_dated_titles_are_not_ambiguous`.
- **Cost:** a ragged file with a numeric column after the quantity must be padded.
