# storage4: Damage to the WAL erased the record of a restore

- **Found by:** A model tester.
- **How it showed:** After a restore and one flipped bit, a device guaranteed a confirmed issue again.
- **Cause:** The records of losses were only in the WAL.
- **Fix:** Each change of the pending loss, its end, an unfinished import and the storage's list of losses is mirrored at once. A start after damage takes the newer of the two copies.
- **Cost and limits:** On a full disk the mirror gets them at the next start.
- **Test:** `fault_tests/backups/wal_damage_erases_restore_record.py`
