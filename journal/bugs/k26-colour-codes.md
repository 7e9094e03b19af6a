# K26: colour codes become part of a name

- **Found by** the project's records.
- **Symptom:** a member file with terminal colour codes added members such as `[32mtablet[0m`.
- **Cause:** cleaning removes the escape character and keeps the rest of its sequence.
- **Fix:** both imports refuse such a cell.
- **Test:** `ambiguous_rows_are_errors`.
- **Cost:** none.
