# k24: a write of the lost chain reached the other chain by itself

- **Found by:** The project's records.
- **Symptom:** It was confirmed there before entries that it had seen.
- **Cause:** An entry names the count of the checkpoints that it has seen, and not their hash. Only hubs waited for the
  comparison of chains. A device that had lost those checkpoints, and a relay that had pruned them, could not compare.
- **Fix:** Every node refuses the entries of a device that is ahead until that has compared the chains. A device stores
  its chain's hash with each batch. If damage shortens its chain while entries wait, it compares that hash instead, and
  refuses another checkpoint at that index. A device with unconfirmed entries also sends some log ends of its last
  checkpoint, which a pruned relay compares with its chain state. For bundles, see [backups-7](backups-7.md).
- **Test:** In `disasters::reporting`: `a_device_takes_no_write_from_a_device_of_a_longer_second_chain`,
  `a_pruned_relay_takes_no_write_from_a_device_of_a_shorter_second_chain`, and the two
  `a_device_without_the_lost_checkpoints_*`.
- **Cost:** A first batch between devices may be sent twice. A device writes about 40 more bytes with its first batch
  after each checkpoint.
- **Limit:** From reading: a write can still cross through a node of an earlier release, or through one that received it
  and lost the link before it received the checkpoints that it follows. Only a new entry format could prevent that.
