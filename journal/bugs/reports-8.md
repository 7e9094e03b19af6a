# reports-8: search misses Arabic diacritics and stroked letters

- **Found by** a model tester.
- **Symptom:** `duong trang` did not find `đường trắng`.
- **Cause:** only U+0300 to U+036F were removed.
- **Fix:** search also ignores Hebrew, Arabic and Syriac marks, the tatweel and the nukta, and maps stroked letters to
  their base. Indic vowel signs stay.
- **Test:** `search_ignores_other_scripts_diacritics_and_invisible_characters`.
- **Cost:** none.
