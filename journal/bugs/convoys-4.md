# convoys-4: shifted rows with more cells than the header are imported

- **Found by** a model tester. The fix of [crew-5](crew-5.md) had caused it.
- **Symptom:** under `site,item,quantity,lot`, the row `north,glove size 7,5,3000,` became 5 of the lot 3000.
- **Cause:** that fix considered only a comma within the quantity, and took shifted quantities for lot codes. If every
  row exceeded the header, nothing looked for a comma in a name, in any order of columns.
- **Fix:** such a row is refused if a comma is between digits, or has a space after it unlike the others. A number after
  the quantity passes as a code only with six or more digits.
- **Rejected:** undoing that fix, which refuses an ordinary file with dates as lots and trailing commas.
- **Test:** `a_comma_in_a_name_is_ambiguous_if_every_row_exceeds_the_header`.
- **Cost:** a good file with trailing commas and shorter numeric lots after the quantity is refused again.
- **Limit:** `north,gloves,7,300001,` reads like a row with a lot and a trailing comma. It belongs to the known issue of
  an unquoted comma in a name.
  `known_issue_an_unquoted_comma_in_a_name_is_missed_if_every_row_has_one_extra_cell` shows it.
