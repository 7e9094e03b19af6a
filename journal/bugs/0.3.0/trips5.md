# trips5: an unlisted waybill in another case counted twice

A model tester found it.

- **How it showed.** `wb-1` for `WB-1` left the row wrong, with no flag.
- **Cause.** The fix of [parts15](parts15.md) compared bytes.
- **Fix.** A dispatch and an early receipt each mark the receipt row of the number without ASCII case, spaces and punctuation.
- **Cost.** An early receipt without a code or a UUID leaves one more row of about 11 bytes for two periods.
- **Tests.** `early_receipt_that_is_named_by_the_waybill_of_a_received_shipment_flags_its_row` failed first. `fault_tests/shipments/waybill_in_other_case_counts_twice.py`.
