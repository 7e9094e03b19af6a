# k24: a write of the lost chain reaches the other chain by itself

- **Found by:** The project's records.
- **Symptom:** It is confirmed there before entries that it had seen.
- **Cause:** Only hubs waited for the comparison of chains. A bundle without checkpoints was not compared at all.
- **Fix:** Every node refuses the entries of a device that is ahead until that has compared the chains. Every bundle has
  its node's last stored checkpoint.
- **Test:** `a_device_takes_no_write_from_a_device_of_a_longer_second_chain` and
  `a_bundle_for_a_receiver_that_needs_no_checkpoint_still_shows_the_other_chain`.
- **Cost:** A first batch between devices may be sent twice.
- **Still open:** An entry names the count of the checkpoints that it has seen, and not their hash. A device that has
  the entry without the lost checkpoints sends the same bytes as if it had been written on the chosen chain, so no
  receiver can tell. A fix needs a new entry format, which would not cover existing entries.
  `known_issue_a_device_without_the_lost_checkpoints_carries_a_write_to_the_other_chain` shows it. The same holds for a
  0.1.0 sender, and a receiver that has pruned the sender's last checkpoint. Making the latter wait for the sender's
  fast-forward would stop the upload of a device with a full disk.
