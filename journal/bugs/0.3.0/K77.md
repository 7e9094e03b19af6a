# K77: Some state grows with the number of process starts

- **Found by:** A model, in the project's records of release 0.3.0.
- **No fix on hubs:** A hub that forgot a log could not tell its late entries from confirmed ones, as in [K7](K7.md), and a device may be offline for any time. So a hub keeps 6 bytes of memory for each.
- **Open:** A device keeps its own logs and receipts, because a receipt must be readable offline, and the hubs' logs. Moving them to archive files, as on hubs, was not attempted. [K34](../k34.md) has the other kinds.
- **Failed attempt:** Pruning no longer exempted the device's own logs. The known-issue test still counted at least one log per start. It would also end offline receipts, to save about 375 kB a year, so it was reverted.
- **Why it failed,** traced with counters in `forget_logs`:
  1. `Tail::birth_counts` exempts each log of which the WAL has had a run since the process started, and never shrinks. The test never compacts its WAL, so all 20 own logs were exempt.
     With WAL segments of 600 bytes, 16 still were, through three more passes. By the code, a relay keeps other writers' logs in the same way until it restarts.
  2. After a fast-forward, `MissingOwnLogs` fetches the newest 4,096 own logs from a hub again. The count returned from 18 to 22, as without the change.
- **A fix** must change both, and answer own receipts from another store. Without them, the simulator reported a write with no confirmed receipt. Idempotency and the recovery of outcomes read those logs too.
- **Test:** `known_issue_the_logs_of_a_device_grow_with_its_own_restarts`.
