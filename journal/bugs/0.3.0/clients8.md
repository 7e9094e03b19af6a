# clients8: A column that the user added stopped the SQLite export

A model tester found it on 55247d0b.

- **How it showed.** A generated or `NOT NULL` column failed every update.
- **Cause.** The insertion had a value for each column of `SELECT *`.
- **Fix.** It names the export's own columns.
- **Tests.** `export.rs`: `columns_that_the_user_has_added_get_their_defaults`, which failed first.
