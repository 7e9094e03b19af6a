# A device's own cards without a hub

**Problem.** A device keeps about 100,000 entries, which is an hour of the fleet's traffic. [A trial](crew-trial.md) found every card and
report `pruned` offline. The goal is 90 days of the own site, in bounded space, also after a fast-forward.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Cache a hub's answers | Has only the cards that someone opened, and none of the entries since. |
| Keep the site's entries | A replay needs the rows before them, and a fast-forward leaves a gap. |
| Download every increment, and replay the rest on the view | After a restart, no view has the rows at the last download. 1,200 devices would poll. |
| **The posting index for one site, extended locally, with downloads only for gaps** | Chosen. Cards and reports use their existing readers. |

The hub sends no view rows. A download ends at the device's own confirmed length, so the device copies those from its view.

## What had to change

- A reversal takes its target's time from history, which a device has pruned. It now finds that time in the item's postings.
- Expiry by the last entry's timestamp would let one wrong clock move the limit. It uses a median over writers.
- The first version preferred local history to the index. On an unpruned device with 1.1 million entries, a report then took 3.2 s.
- A card's cursor is a line count, which differs between a hub and a device. It now includes the day of the carried balances.

## Not built

Each device downloads its own copy. A relay could supply it, but nothing certifies postings, so a stolen tablet could then falsify cards.
The benchmarks' devices have no stock at their own sites, so no merge figure includes this index or its download.
