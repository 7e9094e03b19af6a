# Movements that are recorded after a count

**Problem.** A model that tested real processes found this. 30 of 100 units leave, tablet B counts 70, and the connected tablet A
records the issue a second later. The row had 40 and no flag, because A had seen the count. The goods model had missed it: its
recording delay changed only an entry's timestamp. With movements that are really written later, 13 of 400 histories failed.

## Options

| Option | Result |
| --- | --- |
| The leader sets the flag | The row is wrong and unflagged until then, which in an offline camp is days. `occurred_at` worked that way. |
| The writer's node sets it | It flags every line of a shipment, and costs upload bytes. The node also needs the count's writer. Not built. |
| Flag every movement within the margin | Opening stock that a hub imports would flag the first issues. With a wrong clock, no recount could end the flags. Not built. |
| Remember when each count reached the node | Needs no wall clock, but a hook in the apply loop, and state that a restart or a snapshot loses. Not built. |
| **The rules flag it if the count's variance leaves room for it** | Chosen |

If every movement is recorded, a count's variance is the sum of the unrecorded movements that it includes. A count without a variance
therefore needs no margin, and one that found too much needs it only for inflows. Two movements can cancel out. So the row remembers
that it has exempted one, and gets the flag when the other turns out to be included. A second count inherits the doubts of a recent one.

The rules compare two timestamps for this, but only to set a flag. An entry says so if no hub has confirmed its clock. The margin is
then unlimited, and the leader clears the flag from verified clocks. Entries with confirmed clocks gain no byte. A row gains 4 bytes
after a count with a variance.

## Wrong guesses

- **Only a posting of 0 shows that a count included something.** So does a concurrent movement. A reconcile then cleared the flag
  before the late movement arrived, in 1 of 15,000 histories.
- **The `flags` counter can count flags.** Whether a row was flagged depends on retry detection, which history does not record. A stock
  card could then not tell whether a reconcile took effect, and moved any difference into its last count. The counter now depends
  on history alone, and a difference gets its own line.
- **The writer's hash costs nothing, because it has few values.** A chunk paid its entropy in each of four byte columns, which took the
  standard snapshot at 29 days to 13.0 MB. References to repeated integers gave 12.2 MB, and under 12 once times used them too.
- **The benchmark will not notice.** It wrote its first batches in the second of a million opening counts, which flagged 13,965 rows
  instead of 1,504. Its setup now lets an hour pass.

## The counting device

The first design exempted the count's own writer. A device that counted 70 and then recorded the issue of 30 showed 40 with no flag.

| Option | Result |
| --- | --- |
| The precheck refuses a movement that equals the variance | Misses two issues of 10 and 20, and breaks released programs that count and then issue. |
| Flag every close movement, as for other devices | A count that finds 1 unit missing would flag the next issue of 50. |
| **Flag it on any device, but an outflow only if the shortage can contain it** | Chosen. `before_count: []` avoids the flag. |

A larger outflow is included only together with an inflow, and that sets the flag. The row stores the shortage's bit length instead of
the writer's hash. The price is a flag on a single device that moves goods just after a recount, or whose clock is unconfirmed.
The goods model no longer makes a device record its work in order. Stocktakes of shelves in use now flag 27% of the rows instead of 24%.

## Flags in the merge benchmark

Without the exemption, the daily check ended with 11,000 to 19,000 flagged rows instead of 3,000. That has two causes.

- **The workload's counts are random numbers,** so each has a variance, and the busiest rows get a movement within 13 minutes. Those flags are right.
  A calculation from the key distribution gives 4,000 to 5,600 such rows. We kept the counts, which makes the benchmark harder than the field.
- **The clocks advanced only every 0.5 s, and a request had 10,000 operations.** One to two hours of work then shared a timestamp, and the same calculation
  gives 7,000 to 13,000 rows. Each fleet device's clock now advances before each request of 2,000 operations. The truck's entries are unchanged.

One run at a load average near 120 then had 8,409 flagged rows before the merge, and 10,039 after 36,810 were reconciled. Another, at a load near 230, reported
31,169 with 5,973 reconciled. Its reconciler, which has the lowest priority, had probably not finished: the benchmark judges idleness by CPU use.

A client that uploads a count and the later movements of its row in one request meets the same flags. No node can tell that from a late record, so
such a client gives `occurred_at` or `before_count: []`.

## What remains undecidable

- A count of 70 follows a visible issue of 30. Either it includes the issue, or its clerk counted first and opened the form later.
  Flagging both would mean that no recount of a shelf in use clears a flag. A form therefore sends the `instance` that it showed.
- A count of 70 precedes an undated issue of 30 by an hour. Either the issue was recorded late, or 30 other units were stolen.
- A receipt of 5 is recorded just after a count without a variance. Either it followed the count, or it preceded it and 5 were stolen.
  The row then has what the records say, and the next count finds the loss.
