# K31: A CSV row that omits one cell and has one unquoted comma (D15)

A model found it by reading 2dee6307.

- **How it showed.** `north,rice,1,200` under `site,item,quantity,lot` is one unit of the lot `200`.
- **Cause.** The bytes are also those of a clean file. One author has one unit of lot 200, and another 1,200 without a lot; both produce
  this line for the same database.
- **Fix.** None is possible for the bytes. The file is refused if every row has that form, or if the joined name is in the catalogue ([the
  options](../../interfaces/ambiguous-csv.md)). A warning for one such row would also fire on clean files with numeric lots.
- **Tests.** `import/tests.rs`: `ambiguous_rows_are_errors` has the decidable forms.
