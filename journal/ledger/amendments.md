# Amending one line

**Problem.** An amendment was a batch that reversed an entry and repeated it. In [a trial](../interfaces/crew-trial.md#the-second-trial), amending one of
25 lines changed another, counted row from 945 to 950, and flagged all 25 rows. It was refused at a sender that was limited to its site, and
for an unrelated line whose goods were used up. The repetition was a new movement, so every check and every comparison with a count ran again.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Write an adjustment of the difference | Reports show it as `adjusted` today. It leaves transit and losses wrong, and two offline clerks apply it twice. |
| Reverse and repeat one line | The repeated dispatch is `already_exists` beside the other lines, and the repeated receipt looks like a second scan. Its order against a count depends on clocks, although the original recorded which counts it had seen. |
| Let the rule move a dispatch's difference into the losses | Needs no receipt. But a later reversal of that receipt restores the mistyped quantity to transit, and the result depends on the merge order. |
| **`entry.amend` sets the figures of one line** | Chosen. It posts the difference as a void posts the whole, with the counts that the target saw. |

## Decisions

- **It sets a figure, and adds none.** Two equal amendments on disconnected nodes count once. Each records the quantity that it replaced, so
  two different ones flag the row.
- **The decision row has the amended lines,** so a later reversal or correction posts those. An amendment counts as a decision, so a
  concurrent reversal flags the rows in either order.
- **An open conflict stays open.** The alternative, an implied correction, would post 24 other lines that the clerk had not looked at since.
- **`expected` changes no stock,** so the sender may amend it in the camp's receipt. The draft finds that receipt on the camp's card.
- **A counted row is flagged,** like after a void. A reconcile may have used the mistyped quantity, and the row does not say whether one has.
- **The card has one line with the difference.** The original keeps its date, clerk and note without any copy of them.

The reconciler and the recall had treated every decision other than a correction as a void of the whole entry. Both now add the difference.

## Limits

A decision row expires after two periods, about two weeks at full load. A later decision on that entry uses its original figures, and flags the
rows, as a second reversal does. Keeping the rows would make the view grow with history. The draft therefore compares an outdated entry with
its card, and refuses a second amendment.

The row of an open conflict expired too at first, and the correction then posted the mistyped quantity without a flag. A model's review found that,
and so did the goods model, in 28 of 18,000 histories but in none of the first 200. That row now lasts as long as its conflict.

The goods model has mistyped quantities from the seed 1,000,000,000 on. The first version used every fourth seed, which silently changed the
histories of two pinned regression seeds.
