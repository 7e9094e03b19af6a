# A count that misses a movement, and has no flag (fixed)

A count records the number of reports of its row that it saw. Equal numbers mean equal sets only if each entry counts in every order.
Two operations take their rows from the view instead of their bytes: a handoff's end without its line, and a void without its target.

A tablet sees such an acceptance applied, and counts 40. In the final order a cancellation comes first, so the acceptance names no row.
A concurrent receipt of 5 takes its place in the number. The count then seems to have missed nothing, and the row has 40 instead of 45.
A model found this by reading, after the [goods model](../testing/goods-model.md) had found the same for `shipment.join`.

| Option | Assessment |
| --- | --- |
| Do not count them, like a join | A join moves no goods. These do, and a count that missed one would clear its flag. |
| Flag every count of a row with such a report | The row could not be recounted in that period. |
| **Each adds a 28-bit hash of its id** | Chosen. Other entries add 1 as before, so no common row or entry gains a byte. |

The writer's node also omitted the target of a `conflict.resolve` beyond 832 KiB. If a correction came first, the resolution was rejected,
and neither listed nor flagged. Every void now embeds its target, so a batch that resolves too many large conflicts is a 413.

Tests: the two `*_hides_no_concurrent_movement_from_a_count`, and `resolution_of_the_largest_conflict_flags_its_rows_if_a_correction_precedes_it`.
