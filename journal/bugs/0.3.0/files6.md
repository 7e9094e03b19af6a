# files6: a count's time did not affect the quantity

A model tester found it on 2dee6307.

- **How it showed.** A movement between printing and counting applied twice: 40 instead of 70, flagged for good.
- **Cause.** A stale count was relative to the printed quantity, and the reconciler took it to include all that its node had seen.
- **Fix.** The node reads the balance at the count's time from recent history. Under rules 6 it records `concurrent`, and the reconciler orders that count by its date alone, reading back to an earlier count. A lot whose rows have different times is refused if it may have moved.
- **Tests.** `dated_counts.rs` in the interface tests and in the goods model.
- **Cost and limits.** A write with dated counts reads up to 200,000 entries. Under rules 5 the flag stays. A count whose form was opened after a later movement is taken as exact if that search misses the movement, or the clock is unconfirmed.
