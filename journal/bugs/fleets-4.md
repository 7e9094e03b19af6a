# fleets-4: a waybill that was delivered under rules 1 counts twice after the raise

- **Found by** a model tester, as another input of [contract-2](contract-2.md).
- **Symptom:** offer and accept 200 under 0.1.0, raise the rules, and accept the waybill: the stock is 400. It has `needs_recount`, unless both sites
  were counted after the raise.
- **Cause:** rules 1 keep no row for a delivery, so the precheck took the acceptance for one that precedes its offer.
- **Fix:** if an acceptance by content finds no row of its waybill, the HTTP API searches the entries of version 1 (`LegacyDeliverySearch`). It refuses
  the offered or accepted quantity of a delivery with `not_found`, and names `precheck=false`. With a database of 0.1.0 and both counts, 2bf44a22 shows
  400 with no flag, and the fix shows 200.
- **Test:** `the_precheck_refuses_an_acceptance_that_repeats_a_delivery_of_the_first_rules`.
- **Cost:** with 190,000 entries of version 1, three early receipts took 130 to 184 ms instead of 4 to 16 ms (test builds, loaded machine). The search
  shares its threads with other searches of history. It stops once 200,000 entries follow the raise, and a newer database has none.
- **Not covered:** a delivery that is pruned, damaged or before the last 200,000 confirmed entries, a waybill with a step since the raise, and an embedded
  node whose program does not run the search. An unbounded search would delay every early receipt of a large database by seconds.
  The tests in `legacy_deliveries.rs` and `known_issue_an_embedded_node_accepts_a_delivery_of_version_1_again` show those. After a step since the raise, the
  row had a flag in each of the 36 tried histories in which the acceptance applied.
