# K19: a waybill is credited twice, or a reused one is refused

Found in the project's records. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** Deliveries were 64 short fingerprints, and records were cut at 16 KiB.
- **Fix, in [rules version 3](../ledger-rules-3.md),** which has the costs. Offers and waybills have permanent rows. A second shipment with the last one's quantity is still refused before its offer: it equals a double entry.
- **Test.** `second_shipment_of_a_waybill_is_accepted_before_its_offer` in `merges.rs`, under both versions.
