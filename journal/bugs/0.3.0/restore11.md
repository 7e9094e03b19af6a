# restore11: An updated export missed what a raise changed

A model tester found it on 2dee6307.

- **How it showed.** A row that the raise flagged had `needs_recount` 0.
- **Cause.** Changed rows were derived from operations, and a raise names none.
- **Fix.** A raise makes the update read every table again.
- **Tests.** `sqlite_export_misses_raise.py`.
