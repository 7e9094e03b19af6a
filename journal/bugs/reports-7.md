# reports-7: exports leave dates with month names unescaped

- **Found by** a model tester.
- **Symptom:** a spreadsheet turned the lots `12JAN27` and `MAR-27` into dates.
- **Cause:** only ASCII digits and punctuation were recognized.
- **Fix:** text is escaped if it has a digit of any script and no words but month names, in five languages, or time and
  ordinal suffixes. So are Boolean and error values.
- **Test:** `text_is_never_converted_to_another_number_or_a_date`.
- **Cost:** more cells have an apostrophe.
