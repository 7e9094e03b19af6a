# reports-9: search keeps invisible characters

- **Found by** a model tester.
- **Symptom:** a scanned name with U+001D found nothing.
- **Cause:** search did not clean its words as names are cleaned.
- **Fix:** it cleans the words and the texts.
- **Test:** `search_ignores_other_scripts_diacritics_and_invisible_characters`.
- **Cost:** one more pass over each text.
