# week3: an early receipt of other goods was refused as a repetition

A model tester found it on 2dee6307.

- **How it showed.** 8 of 500 quantities of soap were refused after a receipt of rice.
- **Cause.** The digest of the goods had 7 bits.
- **Fix.** Rules 6 store 19 bits. Rows of rules 5 keep their digests, which still match.
- **Cost.** 2 more bytes per digest for two periods. The complete delivery of a shipment code or a UUID stores no digest.
- **Tests.** `receipts.rs` in the ledger tests: `precheck_takes_no_other_goods_for_a_repetition`, `receipt_before_the_raise_is_recognized_after_it`.
