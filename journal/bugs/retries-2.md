# retries-2: valid notes refuse the file

- **Found by** a model tester. The fixes of [commands-3](commands-3.md) and [commands-4](commands-4.md) caused it.
- **Symptom:** a note whose second line is `Ali, Omar, Sara,` gave "a quote joins 2 rows". The note `2 bags are torn`
  after a quantity gave "may be one quantity or two cells".
- **Cause:** the first check counted punctuation as delimiters. The second took any number of words for a unit.
- **Fix:** delimiters that each end a word, with a space after one, are punctuation. One or two digits before several
  words are a note, unless a word is a unit of measure or the column is `lot`.
- **Tests:** `punctuation_in_a_multiline_note_joins_no_rows`. The second fix caused [packs-2](packs-2.md), and was replaced.
- **Cost:** `12,5 large bags` is read as 12 with a note. Among shorter rows, `70,2 bags` and `70,120 bags are torn` are
  still refused as ambiguous.
