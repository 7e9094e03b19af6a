# commands-3: ditto marks join rows that lack a required cell

- **Found by** a model tester.
- **Symptom:** `north,rice,",5` and `,insulin,",60` saved 60 rice.
- **Cause:** both lines had to have every required cell.
- **Fix:** a multi-line cell is refused if both quotes are cells of their own, or one is and both are in the same
  column.
- **Test:** `ditto_marks_in_incomplete_rows_are_errors`.
- **Cost:** a multi-line note that starts and ends with a delimiter is refused.
