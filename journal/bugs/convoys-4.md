# convoys-4: shifted rows with more cells than the header are imported

- **Found by** a model tester. The fix of [crew-5](crew-5.md) had caused it.
- **Symptom:** under `site,item,quantity,lot`, the row `north,glove size 7,5,3000,` became 5 of the lot 3000.
- **Cause:** the importer listed the forms of a shift that testers had found, and accepted every other form.
- **First fix:** two more forms, and a rule that a number of six digits is a lot. `north,gloves,7,300001,` and
  `north,5,rice,red` were still misread.
- **Fix:** [one rule](../interfaces/ambiguous-csv.md). Unless every row has the header's cell count, a row is refused if joining two
  adjacent cells gives another valid row.
  Any other file is refused if the joined cells are a known name, or look like one cell in every row.
- **Tests:** `a_file_with_two_readings_is_refused`, `a_known_name_is_not_split_at_its_unquoted_comma` and
  `a_file_whose_rows_all_have_a_comma_in_the_form_of_text_is_refused`.
- **Cost:** a good file with uneven rows and numeric lots directly after the quantity is refused.
