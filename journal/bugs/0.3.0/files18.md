# files18: a stocktake refused stored names with extra white space

A model tester found it on 2dee6307.

- **How it showed.** The sheet was refused, and its advice doubled the stock.
- **Cause.** The draft cleaned the names that the stamp covers.
- **Fix.** It matches a row with the site's stored spellings first.
- **Tests.** The script `stocktake_stored_spelling_doubles_stock.py`, which needs release 0.1.0.
- **Cost and limits.** Packing lists still clean their names first.
