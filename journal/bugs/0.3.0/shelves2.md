# shelves2: A protection does not wait for a device that was enrolled after its admin last synchronized

- Found by: a model tester.
- How it shows: an admin's laptop protects an item offline. tablet-1 is enrolled for north, synchronizes and goes
  offline. The laptop reconnects, and grants 50 to each tablet. tablet-2 issues 50 as `guaranteed`, and tablet-1 issues
  100.
- Cause: crates/kumo-ledger/src/escrow/protection.rs `is_unaware` (and `find_former_device`) take `role_start >
  protection.checkpoint_count` as proof that the device has the protection. rules/protection.rs `record_protection`
  stores the count that the writer had seen, not the one that confirms the entry.
- Script: `fault_tests/shelves/late_protection_ignores_new_device.py`
- Status: open
