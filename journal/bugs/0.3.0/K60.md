# K60, D18: A restored hub with an unconfirmed entry of a retired log stayed behind (partly fixed)

- **Found by:** A model, by reading the records of release 0.3.0.
- **Cause:** A snapshot is installed only once a hub has stated each old log with stored entries. If every hub is restored and every device has pruned, none can.
- **The two executions:** In one the entry was confirmed after the backup, and in the other it never was. Confirming it counts it twice in the first, and dropping it loses it in the second.
- **Fix:** The hub does neither. Once all other hubs are linked, and no peer has had the missing checkpoints for 10 s, it detaches other members' entries
  of those logs. They stay in its WAL and in its status, and return to the graph once their log is known. A hub that has detected a loss also writes its
  operations to a log that never retires, so a write after the restore blocks nothing.
- **Rejected:** Saving them as late copies. A view makes a conflict only of a copy whose log has a placeholder, which needs that log's confirmed state.
- **Cost:** One permanent log for each start of a hub that writes after a loss. The hub's bundles omit the detached entries, since an import would fail on them.
  If they return unconfirmed, they follow the hub's later writes.
- **Open:** An own unconfirmed write that is in the backup, or that follows an undetected restore of an image. New writes must follow it, so detaching it would stage them all.
- **Failed attempt for that:** Detaching own logs too, in the simulator. The hub caught up and had the right stock, but took the detached write for damage. It advised a waiver
  of a log that was confirmed whole, and a device's next write was still unconfirmed after 60 s, for a cause that was not traced. That is worse than a hub that says that it is behind.
- **Tests:** `restored_hubs_detach_an_entry_of_a_retired_log_and_catch_up_from_pruned_devices` and `a_restored_only_hub_that_writes_offline_catches_up_from_pruned_devices`
  each fail without their half of the fix. `a_detached_entry_counts_once_after_the_hub_imports_the_history_of_its_log` runs both executions. The rest is
  `known_issue_an_only_hub_whose_backup_has_an_own_unconfirmed_write_stays_behind_pruned_devices`.
