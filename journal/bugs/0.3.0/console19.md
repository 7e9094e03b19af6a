# console19: a follower reported updates of a deleted file

A model tester found it.

- **How it showed.** `export sqlite --follow` printed new lengths, and the file at its path stayed old.
- **Cause.** It opened the file once.
- **Fix.** It exits with an error once the path names another file. Opening it again was rejected: the two connections would share a `-shm` file, whose locks either one releases.
- **Tests.** `a_following_export_fails_once_its_file_is_deleted`, and `fault_tests/sqlite_export/follower_ignores_replaced_file.py`.
- **Cost.** None.
