# K34: state that grows without a bound (open)

- **Found in** the project's records.
- **Symptom:** each start of a node that writes adds a log, which takes about 250 bytes of every node's memory for good.
  Anchored entries and own receipts grow too.
- **Cause:** a log is never retired, since an offline device may still have entries of it.
- **No fix was tried.** It needs a new chain format.
- **Test:** `known_issue_the_chain_state_grows_with_each_restart_of_a_writer`, expected to fail.

## The other kinds of growth

| Kind | Where it ends | Why it stays |
| --- | --- | --- |
| Unconfirmed rows on a full disk | The node refuses local writes once they exceed their budget (`local_writes_are_refused_while_a_full_disk_keeps_the_tail_above_its_budget`). Those of entries that it has already stored stay in memory, which can run out before the view stops with an error at 2 GiB. `known_issue_a_tail_on_a_full_disk_takes_bounded_memory` shows the growth. | Stopping at the budget of 64 MiB would take the view from an offline device that has the memory. |
| 9 bytes per anchored entry | A gigabyte takes over 100 million unconfirmed entries. Confirmation frees it. | [Two designs](../ordering.md) were not built. |
| Own receipts | They take disk space, a few bytes each. | A receipt must stay readable. |
| A stock card replays all handoffs | It gets slower. A pruned device answers 503 `hub_busy` if its hub needs over 60 s. | [An acceptance names no item](../audit.md). |

The last three have no test.

An attempt stopped the view on a full disk at four times the overlay's budget. The test's view then had 0 of its 768 entries, so it
was undone. Without a disk, the rows have no other storage. Recomputing one on demand executes the earlier entries, which needs their rows too.
