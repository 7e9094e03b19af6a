# K77: Some state grows with the number of process starts

- **Found by:** A model, in the project's records of release 0.3.0.
- **No fix on hubs:** A hub that forgot a log could not tell its late entries from confirmed ones, as in [K7](K7.md), and a device may be offline for any time. So a hub keeps 6 bytes of memory for each.
- **Open:** A device keeps its own logs and receipts, because a receipt must be readable offline, and the hubs' logs. Moving them to archive files, as on hubs, was not attempted. [K34](../k34.md) has the other kinds.
- **Failed attempt:** Pruning no longer exempted the device's own logs. The known-issue test still counted at least one log per start. What keeps them then was
  not traced; the logs of runs in the WAL are exempt too. The change would also end offline receipts, to save about 375 kB a year, so it was reverted.
- **Test:** `known_issue_the_logs_of_a_device_grow_with_its_own_restarts`.
