# operator-14: an export ended at a read error

- **Found by:** A model tester.
- **Symptom:** An export with a damaged block of entries succeeded with a third of them.
- **Cause:** It shared the code for peers, which logs an error and sends nothing.
- **Fix:** The export reads the graph itself, and returns the error.
- **Test:** `an_export_fails_at_an_unreadable_block_of_entries`.
- **Cost:** None.
