# K19: a waybill is credited twice, or a reused one is refused

Found in the project's records. It stays open under rules version 2, which is frozen.

- **Cause.** Deliveries were 64 short fingerprints, and records were cut at 16 KiB.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. Offers and waybills have permanent rows. A second shipment with the last one's
  quantity that precedes its offer has the bytes of a double entry, and is `not_found`. Saved with `precheck=false`, it applies if its offer merges first. Otherwise
  it flags the destination, and again at the waybill's next acceptance.
- **Failed attempt.** Applying every such acceptance, with a flag, passed the goods model. It broke the promise that a repeated acceptance is `not_found`.
- **Tests.** `second_shipment_of_a_waybill_is_accepted_before_its_offer` in `merges.rs`, and `saved_acceptance_of_an_equal_second_shipment_requests_recounts` in `ambiguities.rs`.
