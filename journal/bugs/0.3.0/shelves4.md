# shelves4: In a fleet of over 64 unlimited devices, removing the device for which a protection waits flags no row

- Found by: a model tester.
- How it shows: 66 unlimited devices, of which two have requested north. tablet-1 is offline when a second item becomes
  protected, so the owner waits. It issues 100 and is removed. tablet-2 gets 50 and issues them. With two devices, the
  row is flagged.
- Cause: crates/kumo-ledger/src/escrow/protection.rs `find_former_device` excludes every unlimited device if
  `list_candidates(site).1`, and does not read its `Table::ShareRequest` row.
- Script: `fault_tests/shelves/removed_requester_leaves_no_flag.py`
- Status: open
