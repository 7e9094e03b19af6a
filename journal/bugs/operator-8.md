# operator-8: hubs stored and offered a snapshot of the lost chain

- **Found by:** A model tester.
- **Symptom:** A device that only talked to its hub got the other chain's stock.
- **Cause:** A snapshot was adopted on its signatures, which the same hubs give on both chains.
- **Fix:** An announced snapshot is adopted only once the chain has a checkpoint with its last hash. A download is
  forwarded and committed only if the chain's logs can lead to its state. A stored snapshot is compared at each start.
- **Test:** `the_snapshot_of_a_pruned_second_chain_is_reported_on_both_sides_and_not_stored`.
- **Cost:** A relay with checkpoints forwards a snapshot only after it has the state chunks.
- **A snapshot that is ahead:** Logs did not show the difference once all of a device's entries were merged. [Terms](../replication/terms.md) do:
  `a_device_whose_entries_are_all_merged_does_not_fast_forward_to_the_other_chain` and `terms_distinguish_two_chains_with_equal_logs`.
