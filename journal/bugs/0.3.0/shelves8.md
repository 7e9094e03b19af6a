# shelves8: A device that is restored to before a protection issues the other holders' shares, although it has detected the restore

- Found by: a model tester.
- How it shows: back up tablet-1 at a site with 100 units. Protect the item; both tablets acknowledge and get 50.
  Restore tablet-1 offline. It issues 100, and tablet-2 issues 50 as `guaranteed`.
- Cause: crates/kumo-ledger/src/prepare/escrow.rs `check_spender` knows only the restored view's protections, while the
  owner relies on an acknowledgement that the device no longer has.
- Fix: before its automatic writes, a node stores the names of the protected items in `XDG_STATE_HOME`. While it may lack its own
  writes, its precheck treats those items as protected, also with `precheck=false`. It still issues every other item.
- Rejected on paper: refusing every outflow after a restore, which breaks P5. The owner can do nothing, since the restored device is silent.
- Tests: `fault_tests/escrow/restored_device_forgets_protection.py`. [The model](../../testing/escrow-model.md) now restores devices during a protection.
- Cost: one file per node with a protected item, and a second read of the policies per plan. `WriterView` and `requires_precheck` have one more input.
- Open: a restore that also loses or reverts `XDG_STATE_HOME`, as on a new machine (`--new-machine`). Its disks then equal those of a device
  whose item was never protected, which must issue it. [shares1](shares1.md) fixed three gaps of this fix.
