# contract-6: a title with a year or a page number refuses the file

- **Found by** a model tester, comparing with both releases.
- **Symptom:** `Stock report,January,2027` and `Opening stock,Page,1` "look like data".
- **Cause:** they have the form of the rows that [clients-16](clients-16.md) stopped dropping.
- **Fix:** a number after a label such as `Page`, or a year after a month, is no quantity, unless the row shares another
  cell with the table. The row is ignored with a warning.
- **Test:** `a_year_or_page_number_in_a_title_is_no_quantity`.
- **Not covered:** the labels are English. `Stock report,North,2027` cannot be told from `camp,nets,2027`, and is still
  refused, with a message that names the row.
