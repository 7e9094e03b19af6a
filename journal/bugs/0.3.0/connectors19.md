# connectors19: A followed export stopped once a user added a column

A model tester found it on 2dee6307.

- **How it showed.** It repeated "table stock has 9 columns but 8 values were supplied".
- **Cause.** The column names came from a cached statement.
- **Fix.** That statement is prepared each time.
- **Tests.** `export_stalls_after_added_column.py`.
