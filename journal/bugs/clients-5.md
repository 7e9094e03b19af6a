# clients-5: ditto marks join two rows of an import

- **Found by** a model tester.
- **Symptom:** two rows with `"` in a middle column became one, with the second quantity.
- **Cause:** only the text inside the quotes was compared with the form of a row.
- **Fix:** a record is refused if two of the file's lines in it have the form of a row, or if a quote joins cells of one
  short row.
- **Test:** `ambiguous_rows_are_errors`.
- **Cost:** a note whose lines look like rows is refused.
