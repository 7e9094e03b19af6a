# parts15: an unlisted waybill counted twice after the merge

A model tester found it.

- **How it showed.** One clerk received a shipment by its code, and an offline one by its paper number. The row had 30 for 15, with no flag.
- **Cause.** The rules compared only names.
- **Fix.** A dispatch marks the receipt row of its `waybill`. An early receipt under that name flags its row in either order, until it is matched or reversed. The row has both receipts until then.
- **Cost.** Each dispatch with a `waybill` leaves one more row of about 11 bytes for two periods.
- **Rejected option.** Counting the receipt under both names: weekly paper numbers would be refused as repetitions.
- **Tests.** `early_receipt_that_is_named_by_the_waybill_of_a_received_shipment_flags_its_row`. The tester saw the script fail: `fault_tests/shipments/unlisted_waybill_counts_twice_after_merge.py`.
