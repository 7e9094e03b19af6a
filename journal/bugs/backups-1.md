# backups-1: an import stored an abandoned chain as history

- **Found by:** A model tester.
- **Symptom:** A hub that lacked history stored an old backup of an abandoned chain, and then refused its own backup and
  halted.
- **Cause:** The fix of operator-5 trusted the certificate of a backup that ends within the gap. The same hubs sign both
  chains.
- **Fix:** History is stored only if hashes link it to the node's chain. A hub refuses the rest and says why; a device
  skips it. That refusal does not block `trust-disk`.
- **Test:** `a_backup_of_an_abandoned_chain_does_not_become_the_history_of_a_hub`.
- **Cost:** A true backup that ends within the gap restores no history until another bundle closes the gap.
