# clients-20: an interrupted list prints invalid JSON

- **Found by** a model tester.
- **Symptom:** the error object followed an unclosed array.
- **Cause:** `print_list` returned without closing the document.
- **Fix:** the error becomes the last member of the document.
- **Test:** `a_list_that_fails_between_its_pages_prints_one_json_document`.
- **Cost:** none.
