# Grants: holders pass shares to each other

Under rules 6, every unit moved through the escrow owner, and [a stopgap](site-escrow.md) stated demands as keywords in a list of sites. A whole row took
1.7 s in an offline camp and 4.4 s with a hub as its owner. Nothing moved while the owner was out of reach. The stopgap is deleted, so rules 6 plan as release 0.4.0 does.

## What a merge does with a grant

The recipient spends a grant at once, so no merge may take it back.

| Case | Rule |
| --- | --- |
| The writer's share has less, because it was released or an earlier grant was rejected | The recipient gets all. The difference is unreserved stock or a deficit. |
| The writer lost the grant in a wipe, and has a new share | The grant draws only on a share that its writer can have seen. |
| The recipient spent it in lost writes, and it arrives after another member's later grant | A share is as old as its oldest grant, so it is obsolete. With one grantor, the order of its log ensured that. |
| A key that may not use the site grants what it lacks | Only its own share moves. |

One exception is wider than before. A device could not know that the **owner** who granted its share was removed or wiped. That now applies to any grantor.
Avoiding it would make each release of a lost member's share wait for every possible recipient, and so for every tablet that is switched off.

## How a holder knows that a write still waits

| Option | Assessment |
| --- | --- |
| Grant on sight of a demand | A laptop that has left gets the shelf, which the stopgap's first version did. |
| The demand has a deadline | Offline clocks differ by more than the wait. |
| Messages instead of entries | It saves about 17 entries per whole row, but needs routing, and the model would not cover it. Not built. |
| **Demand, offer, acceptance, grant** | Chosen. Each holder compares only its own clock, and nothing moves unless the offers are enough. |

A device that loses its link after its acceptance still gets the grants. No protocol avoids that, and a lease would let a timeout decide who may spend.

## Refills and a hub's part

A return to an absent owner strands the units, so holders refill each other, and an owner without a part divides the remainder too. A holder counts the unreserved
stock as divided: at first it did not, and it and the owner both refilled a new tablet, to 75 of 100. A hub that is named as the owner
kept a part, which its camp could not get offline. It now keeps none if the site has devices on its own LAN. Six fault tests needed that part, and got a tablet on another LAN.

## Measurements

`kumo bench shares`, with a development build and a load average of 30 to 75 from other work. Each figure is the slowest of 8 requests for a whole row.

| Change | With an uplink | From the loss of the uplink |
| --- | --- | --- |
| Grants alone | Not measured. With a round trip of 1.6 s, a fault test was refused. | Refused after 5 s, in 2 of 2 runs |
| Devices also exchange their entries while a write waits | 0.50 s, and 0.77 s with a hub owner | 0.72 s, and 0.70 s with a hub owner |

I had assumed that a LAN always carries unconfirmed entries. It does so only without a quorum, so each step crossed the uplink twice. That also explains the
refusals just after a lost uplink, which the stopgap's journal left untraced. Sharing always would make every device apply its neighbours' backlogs twice.
Four hops and their syncs should need about 50 ms. The rest is probably the planner's interval of 50 to 200 ms per step, which I did not measure.

One entry per row, instead of eight, let the hub divide 6,000 rows in 1.2 and 1.3 s, against 3.1 to 12.4 s on a busier machine.

## A wiped owner flagged later deliveries

Its node flags its unreserved stock once its notice of the loss is confirmed. With bundles, a new lot arrived meanwhile. History could show that lot's age, but a device
may lack it. The rules now store the least checkpoint count of a row's unreserved stock, and the node skips the rows that follow the notice.

## Stock that a protection's admin had not seen

The planner read up to 100,000 entries, and gave up in any database older than two periods. The rules now record each site's new rows, and record an inflow whose writer
lacked the protection. That makes the site wait for visitors too, and also after its first division.

- An acknowledgement shows that a writer had the protection, but a receipt can precede it by a second. Such an entry records the protection's stamp instead.
- My first version deleted the site's first grant at such an inflow. A concurrent division would have restored it, so the inflow changes the stamp that a division must state.
- The same field marks the owner's claims, so a count rejects no protected line of a mixed dispatch. A backlog of rules 6 lacks it, and keeps its outcomes.

A visitor that knows only a collected row remains. A trace of those rows would cost a write for each new lot of every item.

## Not fixed: a delivery while the owner is out of reach

| Option | Assessment |
| --- | --- |
| The receiver gets the delivery | Two isolated tablets that scan it each spend it all. |
| The receipt divides it among the holders | Safe only if both tablets have the same list of holders. A change of that list would need every holder's acknowledgement. |
| A majority of the site's devices replaces the owner | Then the owner needs that majority too, and one tablet alone can divide nothing. |

None was built.

## The model

It now has wipes, a second raise during the work, interrupted demands, and protections whose admin saw no stock.

| Seed | What it showed | Result |
| --- | --- | --- |
| 3144, 550 | A wiped device got a view without the protection, long after all members had it. | An error of the model, which resets backups at that point too |
| 1003255 | An admin acknowledged its unconfirmed protection, was wiped, and caught up without it. Its acknowledgement survived. | Nodes acknowledge only a confirmed protection. |
| 2027020 | Another admin's `site.set` preceded the unconfirmed first protection, so a site had two owners. | With several admins, the owner waits for that confirmation. |
| 2075440 | Three waiting writes took each other's suppliers for over 15 rounds. | A demand accepts its remaining offers before it starts again. |
| 3022947 | It then accepted expired offers one by one. | All holders withdraw theirs at the first acceptance. |
| 3032605 | A return increased the unreserved stock only after a merge, and was probably taken for an inflow without the protection. | Any entry records the unacknowledged protections of its rows. |
| 3054219 | A count's deficit absorbed the unreserved stock that a restored owner had issued, so its row got no flag. | The age of that stock remains until the owner's own entry leaves none. |

Three runs of 100,000 fresh seeds had 2, 3 and 2 failures. The last, from seed 4,000,000 on, had these:

- **4000782, an error of the model.** A receipt records 6 units too many, and a count corrects it. The owner lacks that count, issues 6 and is removed before it uploads that.
  Another holder can then take 1 unit of an empty shelf. That is release 0.4.0's exception for goods that were never delivered: the holder cannot deduct a deficit that it has not received.
  The model excused it while the owner was a member, and after an amendment, but not after a count and a removal. The holder's entries can be the same in all of those histories.
  Only a wait for every other holder after each count would prevent it. The excuse now remains after a count, up to the quantity of the lost outflows that lacked that count.
- **4005296, an error of rules 7.** I had blamed a late recount request. The rules counted a site's new rows, and the planner compared that with its present rows.
  A row that was collected and started again counted twice, so the final count made the site wait for a demoted member. A collected new row could also
  balance an unseen old one, and end a wait too early, which no seed had shown. The rules now record each new row, until the site's first division.

In 1,500 seeds, the model notices a missing flag of old unreserved stock (1 seed) and a missing record of an early inflow (2). It notices none of the first three
rules for grants above, so unit tests cover those.
