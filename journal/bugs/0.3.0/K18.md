# K18, D5: a movement that was recorded long after a count that includes it counted twice

A model tester found it on 2dee6307.

- **How it showed.** 30 of 100 leave, a count finds 70, and the issue is recorded an hour later with no `occurred_at`. The row had 40 and no flag.
- **Cause.** The row stored only the bit length of the count's shortage, and compared movements with it for 13 minutes.
- **Fix.** Under rules 6 the row stores the variance. Late records, decisions and reconciles update it. An undated movement that equals it sets `concurrent`.
  The leader clears that only if the merged entries explain the variance, and makes the same comparison for movements that missed the count. The console asks when the goods moved.
- **A claim of protected stock is exempt,** because it is saved before the goods leave. Without that, the escrow model found rows whose last units nobody could issue.
- **Cost.** One or two bytes in a row whose count had a variance. A theft that equals a later issue flags a right row.
  The standard snapshot at days 4, 15 and 29 went from 8.5, 10.5 and 11.1 MB to 9.7, 11.7 and 11.7 MB; its counts are random numbers.
  Keeping the variance for ever took 12.4 MB, so a row drops it at its first write after two periods.
- **Tests.** `late_movements.rs` in the goods model, of which three failed first. `dated_counts.rs` expects the flag exactly if a later movement equals the theft.

## What no node can detect

A count finds 70 of 100, and an issue of 10 is recorded an hour later. Either those 10 left before the count and 20 were stolen, so that the shelf has 70,
or 30 were stolen and the 10 left afterwards, so that it has 60. The entries are the same. Flagging it would flag nearly every row after any count with a shortage,
and the next count's shortage would start that again.
