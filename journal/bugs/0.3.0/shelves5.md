# shelves5: A change of a site's holders ends the wait for an offline device, with no flag

- Found by: a model tester.
- How it shows: the owner waits for the offline tablet-1, which issues 100. An admin moves it to south, and tablet-2
  gets and issues 100. With `--join`, the tablets are unlimited, and enrolling a tablet that is limited to north has the
  same effect.
- Cause: crates/kumo-ledger/src/escrow/protection.rs `find_obstacle` checks only the present holders.
  `find_former_device` covers a moved device only once it is removed, and by then `FirstGrant` has ended the check.
- Script: `fault_tests/shelves/changed_holders_end_protection_wait.py`
- Status: open
