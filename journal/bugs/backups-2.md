# backups-2: a moved hub could not merge its former chain after a removal

- **Found by:** A model tester.
- **Symptom:** `choose-chain` failed with "checkpoint 1 is not in the local history" on a hub that had followed a pruned
  device.
- **Cause:** The fix of operator-12 read the checkpoint of a removal even for an enrolment that the chosen chain already
  had.
- **Fix:** The changes of entries that the chosen chain has are discarded first. A stored checkpoint at the divergence
  raises the count of shared checkpoints.
- **Test:** `a_hub_without_the_checkpoints_of_shared_role_changes_merges_its_former_chain`.
- **Cost:** If a new change reverts a removal or demotion whose checkpoint the hub lacks, it cannot tell which chain
  made that. The merge stops until the operator imports the history or assigns the roles. No test covers that refusal.
