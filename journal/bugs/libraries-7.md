# libraries-7: `unmerged-*.kumo` was readable by all users

- **Found by:** A model tester.
- **Symptom:** The file had mode 0644.
- **Cause:** `File::create` used the umask.
- **Fix:** It is created as a private file.
- **Test:** `a_write_that_follows_damaged_checkpoints_is_counted_and_merged`.
- **Cost:** None.
