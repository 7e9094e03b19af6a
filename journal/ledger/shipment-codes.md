# Shipment codes and repeated deliveries

**Problem.** The view forgets a receipt after two periods, and has no row for most deliveries of rules 1 and 2. A clerk who then entered
the waybill again doubled the stock, and no row was flagged. Within the two periods, the precheck knew only the last receipt of a name.

## What no design can decide

With a free-form name, these two executions give the receiving node the same entries and the same request:

1. `WB-17` delivers 200. A clerk enters that waybill again, as 200 or as 190.
2. `WB-17` delivers 200. An offline depot sends another 200, or 190, as `WB-17`, and the clerk receives them.

The first must not count, and the second must. Forgetting adds a third that looks the same to a node with bounded state: the first
receipt of a name that was never used. So a free-form name can only be refused with an override, or flagged.

## Decision

**A node generates the name.** A code names one trip, so a second receipt of a closed code is a repetition whatever its quantity. It has
its period, so the receiver knows whether its view still has every receipt of that trip. If not, and the code is not in transit, it is refused.

In the entry codec, a process's own consecutive codes take 0.86 bytes each, and codes from 1,200 senders 5.84. A random 128-bit name takes
16.15. `budgets.rs` measures that on 6,000 operations that have only a name.

**A free-form early receipt flags both sites until its dispatch arrives,** unless the view has every receipt that was ever written. This
reuses the mark of a return, and costs one recorded field in such a receipt. A dispatch or a reversal ends the flag without a recount.

**A receipt row has a set of digests** instead of the last two. A name with one complete delivery still stores one byte.

| Rejected option | Why |
| --- | --- |
| Keep every name, as rules 4 do | It grows with history. |
| Flag every early receipt | Offline camps receive most shipments early, and would recount everything. |
| Refuse every second early receipt of a name | It refuses the second truck of a partial delivery. |
| Derive the code from the entry's id, at no upload cost | A retry after a wipe has another id, so the printed waybill would name no shipment. |
| Only the period modulo 32 in the code | After 32 periods a delivered code is new again. The check digits cover the whole period instead. |

Writing the tests found one more bug: after `entry.reverse` of an early receipt, the precheck refused the corrected receipt, and advised
reversing it. A reversal now removes its digests.
