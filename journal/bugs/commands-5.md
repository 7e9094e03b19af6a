# commands-5: a title with `Dec 2026` refuses the file

- **Found by** a model tester.
- **Symptom:** `Stock report,North camp,Dec 2026` "looks like data".
- **Cause:** the letters a to f counted as digits of a key in every required column.
- **Fix:** only `quantity` is compared with a number, and only `public_key` with a key.
- **Test:** `a_title_with_hexadecimal_letters_is_no_row`.
- **Cost:** none.
