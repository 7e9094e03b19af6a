# A device's own cards without a hub

**Problem.** A device keeps about 100,000 entries, which is an hour of the fleet's traffic. [A trial](../interfaces/crew-trial.md) found every card and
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

- The timestamp of every reduced entry, or the counts of every empty lot, grow with history.
- An immediate download needs a replay at each poll, once a second. So a 410 can last for 8,192 entries; a connected device asks a hub.

That fix made a site's offline reports `pruned` after any such reversal, even for recent days. Each decision now records its target's
timestamp, which costs 6 bytes. The search remains for the decision of a conflict whose entry its writer has pruned.

## Three more differences from a hub

These were first found by reading the code. Each was then reproduced by a seeded test.

| Difference | Cause | Fix |
| --- | --- | --- |
| A tentative correction got its own time. | A pruned target was treated like one that the order lacks. The row's history has only 16 conflicts. | The replay fails with `pruned` until the correction is confirmed. |
| A variance had different times on a hub, another hub and a device. | Each dropped an idle row's count times at another position. | A hub keeps them. A device derives them from its postings at each compaction. |
| A download lacked count times. | It removed the later counts from the hub's last 16, and could not restore the evicted ones. | The same derivation |

The goods model had tolerated the second one, with the comment that a sealed run forgets old counts. It now compares the reports exactly.
A fixed idle limit on every node would also have made them agree, and would not grow. But a report would then disagree with the card, which
reads the counts from the postings. So each sealed run of a hub has one record for each lot that was ever counted.

## Not built

Each device downloads its own copy. A relay could supply it, but nothing certifies postings, so a stolen tablet could then falsify cards.
The benchmarks' devices have no stock at their own sites, so no merge figure includes this index or its download.
