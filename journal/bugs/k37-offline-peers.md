# K37: an offline node still sends entries to a removed one (open)

- **Found in** the project's records.
- **Symptom:** a removed tablet gets new unconfirmed entries from a node that has not learned of the removal. A stolen
  key's CPU use also has no quota until it is removed.
- **No fix exists** for the first: the offline node receives the same messages whether or not its peer was removed, and
  must share entries with members. The second has [its own file](k37-cpu.md).
- **Test:** `known_issue_an_offline_device_sends_entries_to_a_removed_one`, expected to fail.

## A node that had learned of the removal (fixed)

- **Symptom:** after damage to its history, a device sent new writes to the removed key again. A removal that it knew only from a hub's
  member update did not even outlast a restart.
- **Cause:** the removal had one copy. Only a later own write recorded it again, and only a removed node's upload read that record.
- **Fix:** each known removal is also a WAL record, which decides the peer's access while the chain is shorter than it.
- **Tests:** `a_device_that_loses_the_checkpoint_of_a_removal_sends_the_removed_device_no_write` and
  `a_device_without_receiver_records_uploads_nothing_to_the_stolen_key_of_a_removed_hub`.
- **If both copies are lost,** as after a restore, the disk equals one from an execution whose lost checkpoints removed nobody. That is the
  case above.
