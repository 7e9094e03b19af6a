# K34: state that grows without a bound (open)

- **Found in** the project's records.
- **Symptom:** each start of a node that writes adds a log, which takes about 250 bytes of every node's memory for good.
  Anchored entries and own receipts grow too.
- **Cause:** a log is never retired, since an offline device may still have entries of it.
- **Fix:** [retired logs](../replication/retired-logs.md), for devices and snapshots. A hub still keeps every log.
- **Test:** `the_logs_of_a_device_and_of_a_snapshot_do_not_grow_with_restarts`.

## The other kinds of growth

| Kind | Where it ends | Why it stays |
| --- | --- | --- |
| 9 bytes per anchored entry | A gigabyte takes over 100 million unconfirmed entries. Confirmation frees it. | [Two designs](../replication/ordering.md) were not built. |
| Own receipts | They take disk space, a few bytes each. | A receipt must stay readable. |
| A stock card replays all handoffs | It gets slower. A pruned device answers 503 `hub_busy` if its hub needs over 60 s. | [An acceptance names no item](../ledger/audit.md). |

These have no test.

## Rows on a full disk (fixed)

Rows that the disk refused stayed in memory: unconfirmed ones up to 2 GiB, and confirmed ones without a limit.

| Option | Result |
| --- | --- |
| Fail the round at four times the budget | Undone. Each retry discarded the overlay, and executed the tail again. |
| Recompute a row on demand | Not built. That executes the earlier entries, which needs their rows too. |
| Publish the prefix of the order that fits | Not built. It can lack a saved write of the node itself. |
| **Pause the round at 1.5 times the budget** | Chosen. The published view stays, with every local write, and the round continues where it stopped. |

Local writes are refused at the budget itself, so a restart can apply them all again. A node that restarts with more entries of other
writers than fit has no view until it has disk space. In `a_view_on_a_full_disk_pauses_in_bounded_memory_until_there_is_space`, 48 MiB of
rows allocated 210 MiB before, and less than 24 now. The confirmed side has
`confirmed_changes_that_cannot_be_flushed_pause_the_view_until_there_is_space`.
