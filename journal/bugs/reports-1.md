# reports-1: a truncated export replaced the backup

- **Found by:** A model tester.
- **Symptom:** Behind an HTTP/1.0 proxy, an interrupted export exited with 0.
- **Cause:** The node signals a late failure by aborting the response, which that proxy turns into a normal end.
- **Fix:** The command reads the temporary file back, and checks its header, checksums and end record before the rename.
- **Test:** `a_replaced_or_truncated_response_fails_and_keeps_the_backup`.
- **Cost:** One more read of the file.
