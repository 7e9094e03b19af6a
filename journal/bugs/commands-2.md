# commands-2: a lot with an apostrophe is imported twice across releases

- **Found by** a model tester.
- **Symptom:** `'12JAN27` counted once with and once without its apostrophe.
- **Cause:** the fix of reports-7 made the importer remove more apostrophes, so the name and its marker differed by
  release.
- **Fix:** the import also looks up the markers, stock and receipts of the escaped spellings. It writes a second marker,
  for the spelling of an export, which 0dcaae3 then finds. The own marker is written last, because a correction compares
  the last one.
- **Test:** `a_lot_counts_once_if_an_earlier_release_keeps_its_apostrophe`.
- **Cost:** one more key-value row for each such lot. An earlier command still adds a lot of a new export that was never
  imported, and 0.1.0 reads no marker. If both releases import the lot while apart, correcting the conflict of the new
  one adds it.
