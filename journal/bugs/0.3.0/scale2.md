# scale2: a group's preview and correction depended on the history that a node keeps

A model tester found it in [the large record](large-record.md).

- **How it showed.** A device that had fast-forwarded previewed a loss of 36, and 21 other nodes one of 34. In the script, its correction
  left a stock of 37 and a loss of 63, instead of 97 and 3.
- **Causes.** The search for the other parts of a split delivery returned nothing for pruned history, so no amendment was drafted.
  Also, a correction read its conflict's timestamp from history. Without it, the correction flagged each counted row, and a hub's did not.
- **Fix.** A node asks a hub for the receipts that a conflict has missed, as it does for a stock card. If no hub answers, the group has
  `needs_hub`, and its correction is refused. Rules 6 keep the time of each open conflict with goods in the table `T`.
- **Rejected option.** Asking a hub for the times too: the list of conflicts would wait for a hub whenever one is pruned.
- **Cost.** About 32 bytes for each open conflict. An offline device cannot correct a pruned receipt that may be one part of a delivery.
- **Limit.** A conflict from before the raise has no time in the view. A device that has pruned it still flags a counted row, with the same figures.
- **Tests.** `stock_repairs/deliveries.rs` in the interface tests: `a_device_that_has_pruned_a_part_of_a_delivery_corrects_it_like_the_hub` and
  `a_device_that_has_pruned_a_conflict_flags_the_same_rows_as_the_hub`. `fault_tests/shipments/pruned_device_corrects_split_delivery.py`. All three failed first.
