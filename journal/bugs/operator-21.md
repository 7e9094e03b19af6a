# operator-21: `recover follow` discarded a write after damaged checkpoints

- **Found by:** A model tester.
- **Symptom:** Every command of the recipe succeeded, and a saved write was gone.
- **Cause:** An export omitted the entries that are withheld from peers.
- **Fix:** A bundle has every stored entry, also those that follow missing checkpoints or a lost entry.
- **Test:** `a_write_that_follows_damaged_checkpoints_is_counted_and_merged`.
- **Cost:** An import reports an error, after storing all else, for entries whose predecessors the receiver lacks.
- **Later:** That error came before the missing history was stored, and blocked a restore; see backups-3.
