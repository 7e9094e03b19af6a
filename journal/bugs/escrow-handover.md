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
- A model tester then found that an admin could release an offline holder's share, which the precheck now refuses.
- A removed owner that is offline still spends, as in [K16](k16.md). Its entries become conflicts.

## A member that regains the writer role

An admin's node replaces a demoted owner, and is cut off before it uploads that. The owner is reinstated and goes offline. Once the
takeover is confirmed, both spend: on real processes, 1 unit left twice. An owner's unsent release of a demoted holder's share does the same.

| Option | Assessment |
| --- | --- |
| The admin's node waits until the `site.set` is confirmed | The first fix, now deleted. The default owner has no `site.set`, and a later one can name the old owner again. |
| The rules reject a takeover if any role has changed since | Every enrolment would execute the admins' tails again, and shares would stay open: their owner spends a release at once. |
| **A grant ends with the writer role** | Chosen. A stale node then acts only on a fact that stays true. |

An escrow row and a share store the checkpoint count of their grant. The precheck refuses one that precedes the writer's present role.
Its node returns such a share, and renews such an escrow by a transfer to itself. A takeover names the grant that it replaces, so only
one of the two applies. Site rights have no such history, so a holder that loses a site now returns its share itself.

## A restored owner

An owner issued 6 of 10 units, was restored from a backup, and issued 10 more offline. Its node had detected the restore, but used
that only to suspend `guaranteed`. The precheck now refuses protected stock in the same state.

Tests: `reinstated_*` and `restored_or_wiped_owner_spends_only_after_it_has_caught_up` in `interface`, `successor_spends_only_after_the_confirmed_transfer_of_the_offline_owner`, `catalogue_changes_keep_the_protection_and_the_owner`,
and on real processes `escrow_passes_to_its_successor_once_the_owner_reconnects_or_is_removed`.
