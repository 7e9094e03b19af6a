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
- **A carrier behind both chains:** A node whose chain preceded the split was compatible with both. It stored the write,
  lost the link before the checkpoints came, and then downloaded the other chain, which released the write. It now
  stores no entry from a device that follows uncompared checkpoints, until it has reached the checkpoint that the device had when
  they linked (`a_node_that_is_behind_both_chains_carries_no_write_between_them`). Refusing all entries caused [intake-1](intake-1.md).
- **What remained:** A write still crossed if it overtook the last checkpoint on an open link.
- **Final fix:** Each run signs its [term](../replication/terms.md), and no node holds an entry whose term its chain contradicts. That replaced the log ends
  and the refusal of uncompared entries. `a_write_that_overtakes_the_last_checkpoint_does_not_reach_the_other_chain` was an expected failure.
- **No fix:** A run that was signed under protocol version 1 has the same bytes whichever chain its writer had. A node that gets it without
  its writer's position cannot distinguish the two.
