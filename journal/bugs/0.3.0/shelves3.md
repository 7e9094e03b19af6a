# shelves3: a protection did not wait for a hub that gets shares

A model tester found it.

- **How it showed.** 167 of 100 units were issued.
- **Cause.** `is_unaware` skipped every confirmer.
- **Fix.** Hubs acknowledge too, except one that owns every site.
- **Tests.** `protection_waits_for_a_hub_that_gets_shares` in the ledger tests, and `fault_tests/escrow/unaware_hub_spends_shared_stock.py`.
- **Cost.** At a site without devices, newly protected stock waits for every hub that can write.
