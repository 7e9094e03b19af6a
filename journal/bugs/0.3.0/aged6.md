# aged6: a name in constant use never forgot its receipts

A model tester found it on 2dee6307.

- **How it showed.** After 26 periods, 26 of 40 new quantities were refused as repeated.
- **Cause.** Each write of the receipt row kept all its digests.
- **Fix.** Under rules 6 a digest has a bit for its period, and expires like the counter. A row keeps at most 512.
- **Tests.** `receipts.rs` in the ledger tests: `name_in_constant_use_forgets_the_goods_of_earlier_periods`.
