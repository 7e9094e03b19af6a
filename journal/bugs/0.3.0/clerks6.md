# clerks6: a waybill that was reversed and sent again counted twice with no question

A model tester found it on dbf69b5f.

- **How it showed.** A camp scanned the first paper offline. The console then offered the second for receipt, with no warning: 20 units for a shelf of 10.
- **Cause.** A receipt with a code was never compared with another shipment, since a code excludes a typo.
- **Fix.** The console reads the paper number of that receipt's own dispatch. If an open line with the same goods repeats it, the console asks, and offers **Match**.
- **Tests.** `fault_tests/shipments/replaced_waybill_counts_twice.py`, and "the receipt of a reversed waybill matches" in `deliveries.test.js`. Both failed first.
- **Cost.** One read of the source's card for each such receipt. Without a paper number, or on a node that lacks that card, the row has only its mark of an early receipt.
