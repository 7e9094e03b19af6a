# Protected stock that a camp can spend, under frozen rules

Rules 6 are frozen, so each change here is to a planner, a precheck or what a node records. [Grants](grants.md) have since replaced the demands, the keywords and the scan of the history.

## 150 of 100 units, if the admin had not seen the stock

A protection made a site wait only if the admin's view had a row of the item there. An offline receipt or a collected row defeated that.

| Option | Assessment |
| --- | --- |
| A loss notice with each protection, which flags late inflows | It also flags every other protected item of each offline camp, and misses a collected row. |
| Every site waits for every writer | Complete, but one laptop in a drawer or one dead hub stops every first delivery ([shares5](../bugs/0.3.0/shares5.md)). |
| Every site waits for its own devices | Built first. Two regression tests failed: a tablet that was enrolled by its key and never started stopped its camp, and so did a reservation right after the protection. |
| **The same, unless history shows that every entry of the site and item had the protection** | Chosen. No row of rules 6 records that, so the node reads up to 100,000 entries, and waits if it cannot, or if a view may have collected rows. |

The `item.set` lists more sites, and marks those without stock in bits that the rules ignore. Nodes of 0.4.0 acknowledge it, and as owners wait for everyone.
It costs one acknowledgement per device and item. Two cases remain: a visiting hub or unlimited device that knows unseen stock, and an unaware receipt that is merged
only after a site's first grant, without the later issues of the device that still lacks the protection.

## An owner's issue was rejected after a count

A count that follows an offline issue deducts its goods. A holder's issue still applies, since it draws on a reservation, but the owner's was a claim on
the unreserved rest. Its node now records it as completed, as it does a disposal, and the reconciler decides the order. The receipt stays without `guaranteed`,
since a site limit can still reject it. The flag belongs to a whole operation, so a dispatch that also has unprotected lines remains a claim.

## Notes and catalogue fields

The parser refuses the three notes that the rules read as opcodes. An `item.set` with only `protected`, and a `site.set` with only `escrow_owner`, get the
stored fields from their node. A concurrent rename can be undone that way, but no longer erased.

## The last of 150 sites waited 26 minutes

The hub planned every site, kept 1,000 of 48,000 operations, and slept 200 times as long as that had taken. A second, incremental plan now runs between those complete
ones. It reads only the sites that the node owns or works at, skips those whose hash is unchanged, and repeats after 50 ms while it has saved anything. The complete plan
remains for what needs a scan of all reservations. An index of the writers by site replaces a pass over 1,200 members for each site, and a planned grant tells the
precheck that the planner has checked the protection's wait.

## A site's device owns its escrow

A device states its `--site` in its request row, and the default owner transfers the site to the first such device. Only a node that has run can become the owner, and
only on the site's LAN. The price is that a delivery waits while that tablet is switched off.

| Attempt | Result |
| --- | --- |
| The owner keeps its part unreserved, as a designated one does | Its issues lost `guaranteed`, which three fault tests noticed. |
| It reserves a share for itself | A holder on 0.4.0 takes the empty rest for a missing part, and returns what the owner grants again. So it does that only if every holder has stated a site. |
| Only devices that state the site get its shares | A camp's unlimited tablet on 0.4.0 got nothing in a mixed fleet. Now only those that state another site are left out. |

The first protection of a database can be divided before any device has stated its site. Other camps' unlimited devices then return their shares at their next contact.

## Shares move on demand

A refused write states a demand in its request row, the owner repeats it, the holders return what is missing, and the owner reserves that for the writer.

- Without the owner's repetition, holders in a camp whose owner is unreachable would return shares that nobody can grant again. An owner on 0.4.0 never repeats, so it starts no loop.
- A demand names the row's `instance`, so the issue itself ends it, with no further entry.
- The newest demand wins. With priority by name, a device that left with an open demand would block the others.

## Measurements and the model

[The benchmark's figures](../../docs/performance/network.md#protected-stock) are from an overloaded machine. The earlier script of the hard case, unchanged, had its last issue
after 5.7 s instead of 1,574, and the hub used 2.9 s of CPU for 47,995 entries.

| Interval after an incremental plan | A whole row in an offline camp |
| --- | --- |
| 100 times its duration, up to 1 s | 1.9 to 3.7 s |
| Up to 200 ms, but at least 20 times its duration | 0.6 to 2.7 s in one run. In two others, the request that immediately followed the loss of the uplink was refused. |
| That factor up to 500 ms, and 4 beyond | 0.3 to 1.4 s in three runs. These start 10 s after the camp has lost its quorum. |

The refusals are not traced. In one, the devices had different lengths, so their links had not settled. The other may be an interval that the load had stretched.

The model now has demands, devices that state and change their site, and rounds on a LAN. It also requires that one device can get a whole shelf, and that no merge rejects an
issue for a shortage. It reads no history, so it checks the complete wait and not its omission, and its late protections still see every site's stock.
Of 28,000 fresh seeds, one failed (6100637): a device lost an unprotected issue in a restore, became the owner, and could spend that unit before it had flagged the row. The wait
had skipped every owner. It now includes one that has lost data.

## Regressions of the first version

A model that tested this design against release 0.4.0 found these.

**A refused retry was saved later.** The failure cache refused a retry while its first attempt still waited for shares. Attempts under one key now take a lock in turn.

**A demand never ended.** A laptop that left before it could withdraw its demand was later granted all 90 units.

| Option | Assessment |
| --- | --- |
| The writer states an expiry time | It must be as short as the wait of 5 s, and offline clocks differ by more. |
| The owner's repetition expires | An old demand still gets one repetition, which is enough to strand the shelf. |
| **The writer copies the deadline of the repetition** | Chosen. Only the owner compares it closely, with its own clock. It costs one more step, and three if unreserved stock would have been enough. |

The owner also grants all or nothing, since a part stayed with a writer that left during its wait. A holder ignores a deadline that is a minute old,
in case the owner has left too. So a holder whose clock is over a minute ahead keeps its share, as under 0.4.0. No protocol can tell whether the last grant arrives.
On a loaded machine, the slowest whole row of `kumo bench shares` took 1.67, 0.78 and 0.57 s, against 0.59 and 0.65 s before. With `--hub-owner` it took 4.44 and 4.36 s, against 3.57 s.

**The escrow passed to a tablet that was switched off.** Its statement of a site could be months old when the site's first stock made the transfer due, and so could
that of a removed owner's successor. A device now claims the current grant when it sees that a transfer is due, and only such a device gets it. The hub's table of
contacts was the other option, but the default owner need not be a hub.

**A hold under another spelling blocked demands.** `first_expiring` demanded the held lot, and the precheck refused the grant for a disposal. The planner now skips that lot,
and its shares can be granted. Returning them, as for an exact hold, would loop with an owner on 0.4.0, and a holder on 0.4.0 can still spend them during a disposal.

## What rules 7 must still do

- A grant from holder to holder. Today nothing moves without the owner, and a demand takes five steps and about two entries per holder.
- Let any device of a site spend a delivery, or pass the escrow without a hub. A transfer must be confirmed first, so a camp whose owner is off cannot divide one.
- Typed automatic operations, which replace the notes and the keywords in the request row. One entry should divide a row.
- Record in a stock row that an inflow's writer lacked the protection, and keep a trace of collected rows. That ends the history scan and both remaining cases above.
- Complete single lines of an operation, so that an owner's mixed dispatch survives a count. Let `item.set` and `site.set` keep omitted fields in the merge.
- Reject a limited member's `lot.set` in the merge too. Only its own node refuses it now.
- Receiving in parts, as a new design.
