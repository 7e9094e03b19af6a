# connectors7: An export on a full disk committed duplicate rows

A model tester found it on 2dee6307.

- **How it showed.** The file had 108 more stock rows under its old state.
- **Cause.** SQLite rolled back by itself, and another table's copy went on in autocommit mode.
- **Fix.** Each insertion first checks that the transaction is open.
- **Tests.** `export_commits_rows_after_rollback.py`.
