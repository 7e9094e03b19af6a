# backups-7: a bundle without a checkpoint carries a write to the other chain (open)

- **Found by:** A model tester.
- **Symptom:** A device that had only a snapshot of the abandoned chain exported a write. `choose-chain` answered
  `same_chain`, and `bundle import` confirmed the write without the entries that it had seen.
- **Cause:** The device stores no checkpoint, and no record of a bundle has the chain's last hash.
- **Fix:** None was tried, for lack of time. It needs a record with the checkpoint count and the last hash, and so a new
  version of the bundle format.
- **Test:** The tester's script `bundle_without_checkpoint_crosses_chains.py`.
