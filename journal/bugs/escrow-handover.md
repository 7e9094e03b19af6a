# Two spenders after a change of the escrow owner (fixed)

A model that wrote none of the code found it on real processes.

A shelf has 90 units of a protected item, and its owner is offline. An admin names another owner, or renames the site with a
`site.set` that omits `escrow_owner`. Both owners' prechecks then spent the unreserved part: 110 units left with no override.
Another admin's `item.set` did the same through the item's default owner, and one without `protected` ended the protection.

**Cause.** A third party moved a right that its holder uses offline.

| Option | Assessment |
| --- | --- |
| The owner's part is a reservation too | The old owner can still hand out shares of unreserved stock that the successor also sees. |
| Refuse the change unless the old owner writes it | Most owners are tablets, which cannot write policies. |
| The old owner acknowledges the pending change | Two admins can name two successors. Each would see the acknowledgment as its own in a tentative order. |
| **The old owner's node writes a transfer that names its successor** | Chosen. `site.set` only designates. |

- A default owner for each item would need a transfer from every such admin. The database now has one, which outlasts the protection.
- A merge rejects the transfer of an owner that was removed meanwhile, and an admin's node may have chosen another successor.
  The precheck therefore waits until the transfer is confirmed. Until then nobody spends the unreserved part without an override.
- The rules cannot see another member's roles, so they accept any admin's transfer. The JSON parser refuses it from clients.
- A model tester then found two more causes. An offline admin took a reinstated owner for a reader, and transferred its site. Its node now
  waits until the `site.set` is confirmed. An admin could also release an offline holder's share, which the precheck now refuses.
- Open: an admin's node replaces a demoted default owner, and is cut off before it uploads that. If the owner is reinstated meanwhile and then
  stays offline, both spend once that transfer is confirmed.
- A removed owner that is offline still spends, as in [K16](k16.md). Its entries become conflicts.

Tests: `successor_spends_only_after_the_confirmed_transfer_of_the_offline_owner`, `catalogue_changes_keep_the_protection_and_the_owner`,
and on real processes `escrow_passes_to_its_successor_once_the_owner_reconnects_or_is_removed`.
