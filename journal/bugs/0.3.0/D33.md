# D33: A restored, offline device shares entries with a removed one

- **Found by:** A model, by reading the records of release 0.3.0.
- **State:** Open; no node can know.
- **The two executions:** A device is restored, detects that, and reaches only one neighbour. In one execution the neighbour was removed after the backup, and in the other it is a member of a camp that stays offline for days. The device has the same disk and messages in both, and in the second it must share its writes, or the camp issues the same goods twice.
- **What was considered:** Sending only to hubs until the loss ends stops that camp, and a device behind a relay could not send the entry that ends its loss. The exposure is small already: the device accepts no write until it has the checkpoints of its linked members, and forwards nothing that is newer than the membership that it knows.
- **Test:** `known_issue_an_offline_device_sends_entries_to_a_removed_one`
