# k2: a power loss and a flipped history bit dropped acknowledged writes

- **Found by:** the project's records (simulator seed 1000000700039), then a model tester
  (`power_loss_and_history_flip.py`).
- **Symptom:** Up to five acknowledged writes were discarded from an intact WAL, with no report.
- **Cause:** The record of a sync became durable up to 1 s after the reply, and `find_torn_position` did not use it.
  Damage to data of the last syncs looked like a torn write.
- **Fix:** Each sync job ends by writing and syncing `integrity/synced-end`, before any reply, vote or view. Recovery of
  the WAL and of the history discards only what follows that record.
- **Test:** `a_write_survives_a_power_loss_and_damage_to_the_checkpoints_of_its_own_sync`.
- **Cost:** One more fsync, in sequence, for each group commit.
- **Notes:** If a full copy-on-write file system refuses the overwrite of the record, the sync still succeeds with a
  warning, because its data is durable and the node must keep working. Only the watermark covers it until the next sync.
