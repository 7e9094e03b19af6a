# A model of protected stock on the real ledger

A Python model had its own copy of the rules, and one row. `crates/kumo-ledger/tests/escrow_model` runs the ledger's precheck, planner
and rules instead, with three rows, two admins, an unlimited device, batches, shipments, periods, demotions, restores and the raise.
After each step it asks every member's precheck for all that it would accept, and compares the sum with the shelf.

| What it showed | Result |
| --- | --- |
| A demoted member's override became a conflict without a flag. Others could take 3 of 2 units (seed 2545). | Fixed: [K52](../bugs/0.3.0/K52.md) |
| A holder lost its site and its role, and its rejected count set no flag (seed 89223). | My first fix of K52, corrected |
| Releasing a demoted holder's share hid a deficit that it had not deducted. Others could take 2 of 1 (seed 248580). | Fixed: that release stops holders too |
| An owner that was no longer the designated one had no part (seed 94). | My own change, fixed before it landed |
| An override took unreserved units that a destroyed issue had already taken. A holder could take 9 of 7 (seed 433). | Excused until a count |
| A hub that is both the default and the designated owner keeps no part. | As documented; the model requires parts only for devices |

The excused case is the price of letting holders continue after a requested recount: if goods also go missing, their deficit is too small by
what the lost writes took. It needs two faults on one row, and the missing quantity bounds it. The alternative stops every camp when the
default owner's disk is replaced.

Seeds 300,000 to 399,999 then passed at their first run. The 200 default seeds find a double spend under rules 5, and without any one of these: the recount request of a
transfer (1 seed), that of an obsolete share (3), and the deficit check (4).

## Reused names, late protections and large fleets

A second version replaces a device under its name, lets joins fail, raises the rules during the work, protects stock that offline devices
already know, and adds 65 idle members. A former member's issue is excused only until every member has it.

| What it showed | Result |
| --- | --- |
| An issue that a merge rejected just before the protection left its units to be shared (seed 21387). | Fixed: [D3](../bugs/0.3.0/D3.md) |
| Removing a device that had not acknowledged the protection released its units (seed 402731), also after a move (205707). | Fixed |
| That flag came only after the next count, if no row had unreserved stock (seed 203358). | My own change, corrected |
| A node that lacks the raise rejects a batch without a flag, as rules 5 do (seed 104719). | Counts, holds and faults wait until every writer has the raise. |
| The demotion of an admin rejected its protection. | Excluded: the item is then unprotected. |

Seeds 1,000,000 to 1,031,999 and 2,000,000 to 2,071,999 then passed at their first run.
The seeds in the table refer to the model of that moment. Neither version found [storage3](../bugs/0.3.0/storage3.md), which a tester did.

## Moves, restores and visitors during a protection

A third version lets hubs and the unlimited device issue without the protection, and moves and restores devices while it is unacknowledged.
Four of the 200 default seeds found the mistake in the first fix of [checker1](../bugs/0.3.0/checker1.md).
Of 52,000 histories from seed 3,000,000 on, one showed [escrow5](../bugs/0.3.0/escrow5.md). Another failed because the model's membership
lacked the raise, so a restore made no reservation of rules 5 obsolete (seed 3034228). After both fixes, seeds 4,000,000 to 4,099,999 passed at their first run.

It omits the reconciler, the end of protection, wipes without a backup, clones, chain merges and `precheck=false`. No device is moved
by an admin that lacks a pending protection.
