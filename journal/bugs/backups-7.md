# backups-7: a bundle without a checkpoint carried a write to the other chain

- **Found by:** A model tester, on real processes.
- **Symptom:** A device had only a snapshot of the abandoned chain. `choose-chain` answered `same_chain`, and `bundle
  import` confirmed its write without the entries that it had seen.
- **Cause:** No record of the bundle had the chain's last hash.
- **Fix:** Such a bundle has a position record. It is a batch without runs, which earlier releases import as nothing; a
  new format version would have made them refuse the file.
- **Test:** `the_bundle_of_a_device_with_only_a_snapshot_shows_the_other_chain`.
- **Cost:** A node with fewer checkpoints than the position refuses the bundle.
