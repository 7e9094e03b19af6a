# sectors-2: a power loss and a flipped bit in the last checkpoint left the only hub with no view

- **Found by:** a model tester (`last_checkpoint_flip_leaves_no_view.py`).
- **Symptom:** The only hub, or an offline device, stayed `catching_up`, although its WAL had every entry.
- **Cause:** Since the fix of k2, the last checkpoint counts as durable. Recovery keeps it as damaged instead of
  dropping it as torn, and only a peer could repair it.
- **Fix:** Opening rebuilds a damaged pack from the WAL, and backfills it if it matches the header's `pack_hash`.
- **Test:** `a_damaged_last_pack_is_rebuilt_if_the_wal_has_all_of_its_entries`.
- **Cost:** One more read of the WAL at a start, for each damaged checkpoint. Like a refetched checkpoint, a rebuilt one
  has no audit signatures.
- **Notes:** Dropping the checkpoint was rejected: it discards an intact certificate. If the WAL lacks an entry, for
  example after a compaction, k28 (2) still applies, also to an only hub.
