# shelves1: A device that is wiped or restored while a protection waits for it ends the wait, and its lost issues are granted as shares

- Found by: a model tester.
- How it shows: north has 100 units and two limited tablets. tablet-1 is offline when the item becomes protected, so the
  owner waits. It issues 100, is wiped (or restored: `--restore`) and reconnects. Each tablet gets 50 and issues them.
  If it is removed instead, the row is flagged.
- Cause: crates/kumo-ledger/src/escrow/protection.rs `plan_acknowledgements` ignores `role_start`. The device has no
  share to return, so nothing requests a recount, and `find_former_device` sees only changes of the membership.
- Script: `fault_tests/shelves/wiped_device_acknowledges_protection.py`
- Status: open
