# shelves3: A protection does not wait for a partitioned hub that gets shares

- Found by: a model tester.
- How it shows: three hubs, and 100 units at a site without devices. hub-2 is partitioned, and the item becomes
  protected. The owner grants 33 to hub-1 and to hub-2 at once. The hubs issue 34, 33 (`guaranteed`) and 100.
- Cause: crates/kumo-ledger/src/escrow/protection.rs `is_unaware` and `find_former_device` skip every confirmer,
  although `list_candidates` makes hubs holders.
- Script: `fault_tests/shelves/unaware_hub_spends_shared_stock.py`
- Status: open
