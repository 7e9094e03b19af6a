# K15: A restored device that reaches no hub writes on its old data (D7)

- **Found by:** A model, by reading the records of release 0.3.0.
- **State:** Open; no node can know. With a detected restore, the device gives no guarantee and spends no protected stock, its status says so, and a merge rejects an issue that the stock does not cover.
- **The two executions:** A device is restored from a backup, and stays offline. In one execution it had issued the last unit after the backup, and in the other it had written nothing. It has the same disk and gets no message in both, and in the second it must accept the issue. With a restored image it cannot even tell a reboot.
- **What was considered:** A flag on each of its outflows would add nothing: if both issues happened, both entries are true, and a destroyed entry is no more likely to be of a row that the device uses afterwards.
- **Test:** `known_issue_a_restored_device_that_reaches_no_hub_writes_on_its_old_data`
