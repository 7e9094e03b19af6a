# shares1, shares4, shares6: a restored device ignored, erased or lacked its stored protections

A model tester found all three in the fix of [shelves8](shelves8.md). In each, a restored device issued the other holders' shares.

| Id | How it showed | Cause | Test in `fault_tests/escrow/` |
| --- | --- | --- | --- |
| shares1 | A volume image and a reboot: 150 of 100 units were issued. | The names counted only if something else showed the restore, and the first plan overwrote them. | `image_restore_ignores_protection.py` |
| shares4 | The state volume was full for seconds: 150 of 100. | The node acknowledged the protection after a failed write, and did not repeat that write. | `full_state_volume_loses_protection.py` |
| shares6 | A backup of 0.2.0: 133 of 100. | The precheck of the earlier rules got no names. | `restore_before_raise_ignores_protection.py` |

- **Fix.** Each start and end of a protection increments a version in its row, and the node stores that with the name. A precheck under any
  rules refuses an item whose stored protection is later than the view's. The node keeps that version until it has the hubs' checkpoints.
  While it cannot store a version, it saves no automatic escrow entry, lists a problem and retries.
- **Rejected on paper.** Treating any stored name that the view does not protect as a restore. A restart right after the end of a
  protection looks the same, and a backup from between two protections has the row of an ended one.
- **Cost.** A node with an unwritable `XDG_STATE_HOME` stops the newly protected stock of its sites, and refills no share as an owner.
  If a merge rejects a protection, its item stays refused until the node has reached a hub.
- **A protection from before rules 6** has the version 0, and at first counted only while a detected restore suspended guarantees.
  `image_restore_ignores_earlier_protection.py` issued 150 of 100 units that way. The name alone is enough: the end of such a
  protection leaves a row of version 2, so a view that neither protects the item nor has that row is older. A node that cannot store
  such a name goes on, since nothing acknowledges it.
