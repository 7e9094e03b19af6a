# shelves8: A device that is restored to before a protection issues the other holders' shares, although it has detected the restore

- Found by: a model tester.
- How it shows: back up tablet-1 at a site with 100 units. Protect the item; both tablets acknowledge and get 50.
  Restore tablet-1 offline. It issues 100, and tablet-2 issues 50 as `guaranteed`.
- Cause: crates/kumo-ledger/src/prepare/escrow.rs `check_spender` knows only the restored view's protections, while the
  owner relies on an acknowledgement that the device no longer has.
- Script: `fault_tests/shelves/restored_device_forgets_protection.py`
- Status: open
