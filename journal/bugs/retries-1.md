# retries-1: a stray quote joins rows if one is incomplete

- **Found by** a model tester.
- **Symptom:** `north,rice,"torn bags,5` and `,pipe,size 2",60` saved 60 rice and no pipe.
- **Cause:** unless a quote was a cell of its own ([commands-3](commands-3.md)), both lines needed every required cell.
- **Fix:** quotes in the same column of two lines are refused if the last line has a number in the quantity column, and
  either the first line reaches that column or the last repeats or omits its first cell. Prose is exempt
  ([retries-2](retries-2.md)).
- **Test:** `stray_quotes_in_incomplete_rows_are_errors`.
- **Cost:** such text is also valid CSV for one row, which is now refused. Incomplete rows still join if they equal an
  ordinary note: a space follows each of their commas, or the first ends before its quantity and the last names
  another site.
