# week1: the second of two concurrent early receipts of different goods was rejected

A model tester found it on 2dee6307.

- **How it showed.** Two devices received rice and soap of one shipment before its dispatch. The soap was `not_found`.
- **Cause.** Any missed receipt of the name made a receipt need transit.
- **Fix.** Under rules 6 it applies if the name has only early receipts of other goods on its route. Its rows are flagged until the dispatch covers it.
- **After a rejected receipt,** transit does not show the missed goods. The item hashes of [week4](week4.md) do.
- **Tests.** `receipts.rs` in the ledger tests: `concurrent_early_receipts_of_different_goods_both_apply`, `early_receipt_applies_after_a_rejected_receipt_of_other_goods`.
