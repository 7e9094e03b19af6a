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

## Wrong answers with carried balances

A model tester compared offline answers with a hub's after 150 days of random operations. At the same confirmed length, a report had
`opening` 166 and `adjusted` -402 against the hub's 183 and -419, and a count's line had the change -15 against -52.
A variance belongs to the first count from its movement's time on, and the reduction had discarded both inputs of that rule.
The first test missed it, because its only reversal of a reduced entry was on an item without a reduced count.

Both cases start with a receipt of 30 on day -200, a count of 120 on day -150 and a count of 100 on day -40.

| Next entry | Cause | Fix |
| --- | --- | --- |
| An issue dated day -170 | The card lacked the reduced count, and amended the recent one. | Count times follow each carried balance, whose line gets the variance. |
| A reversal of the receipt | The replay used the carried balance's time for the target, which is after the reduced count. It stored that result. | It uses that time only where every earlier one gives the same result. Otherwise it fails with `pruned`, and the device downloads the postings. |

A carried balance also has the header of the last reduced posting, so a search for that entry found the wrong time. The search now skips it.

Options that were not built:

- The target's timestamp in each decision needs no download, and would also cover tentative decisions. It changes the operation format.
- The timestamp of every reduced entry, or the counts of every empty lot, grow with history.
- An immediate download needs a replay at each poll, once a second. So the 410 can last for 8,192 entries; a connected device asks a hub.

Still open, from reading the code, and not reproduced:

- A tentative decision whose target the device has pruned gets its own time until it is confirmed, unless the row's history has the conflict.
- A hub drops a row's history after 16 million idle positions or more, and a device after 67 million. In between, their reports can put a
  variance at different times.
- A download removes later counts from a hub's row history, but cannot restore those that the limit of 16 has evicted.

## Not built

Each device downloads its own copy. A relay could supply it, but nothing certifies postings, so a stolen tablet could then falsify cards.
The benchmarks' devices have no stock at their own sites, so no merge figure includes this index or its download.
