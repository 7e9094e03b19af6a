# packs-2: a decimal comma before an unlisted unit is saved

- **Found by** a model tester. The fix of [retries-2](retries-2.md) caused it.
- **Symptom:** among shorter rows, `12,5 kilogrammes net` saved 12 with a note, or 12 of the item `5 kilogrammes net`.
- **Cause:** a list of units told a fraction from a note, and no such list is complete.
- **Fix:** the list is gone. The row is refused as ambiguous, unless a space or a quote separates the note from the quantity.
- **Test:** `a_note_that_starts_with_a_number_needs_rows_of_equal_length_or_a_space`.
- **Why the earlier test was wrong:** it required that `70,12 boxes wet` is saved among shorter rows. Only the meaning of its words
  distinguishes that from `12,5 kilogrammes net`, so it required a guess that saves wrong quantities. It also only counted rows.
  `a_note_that_starts_with_a_number_keeps_its_cells_or_names_a_correction_that_does` takes the same notes. It requires that the
  message names the row and the ambiguity, and that the advised correction gives exactly the quantity and the note.
- **Cost:** `70,2 bags are torn` is refused again in a hand-written file with rows of unequal length. Files that a
  spreadsheet saves have rows of equal length.
