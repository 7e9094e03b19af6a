# upgrades-2: steady writes prevent the certification of an agreed view

- **Found by** a model tester, in the repair of [record-1](record-1.md). With two writes a second, a new device showed confirmed stock 10 instead of 4. After two hubs got new disks, all did.
- **Cause.** Hubs captured their view only after 1 s with no checkpoint. Wiped hubs replayed without the tombstone, and formed a majority.
- **Fix.** Until a snapshot covers its view, a hub also captures at multiples of an interval: the number of checkpoints in the last 2 s, rounded up to a power of two.
  Hubs that measure different rates share the multiples of the larger interval.
- **Rejected,** from reading. With a constant interval, fast checkpoints replace each candidate within `debounce_delay`, so none is built.
- **Test.** `a_view_with_tombstones_is_certified_under_steady_writes`.
- **Cost.** Such a hub builds a snapshot about every 2 to 4 s under load. One that is upgraded after the certification does so until the next snapshot.
- **Limit.** Disks that are replaced in the seconds before the certification still lose the agreed view.

This fix and its tests were later replaced by [legacy rows](../ledger/legacy-rows.md) and `preview_tombstones.rs`.
