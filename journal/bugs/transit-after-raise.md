# Delivered goods stay in transit after the raise to rules 5 (fixed)

The [goods model](../testing/goods-model.md) found the first two cases. The stock rows were right or flagged, but the handoff was listed as
open, so a clerk could receive it again. The cause is common: earlier rules kept the steps of a rejected offer, and rules 5 kept nothing.

| Seeds | History | Fix |
| --- | --- | --- |
| 6075689, 6148138 | An offer becomes a conflict, and its acceptance by content applies. The offer is corrected after the raise. | The migration writes an early receipt for each rejected offer that has ended, and books its loss. |
| 6175132 | An acceptance or cancellation is corrected before its offer, and posts nothing. | The table `J` has the lines of the dispatches that are open conflicts. A corrected receipt posts if transit and those lines cover it. |
| | An open acceptance of rules 2 loses its `goods` at the raise, and its correction does not flag its source. | The decoder keeps its quantity, and the migration stores its source. |

| Rejected option | Why |
| --- | --- |
| The precheck requires the offer's correction first | A backlog's corrections have passed their precheck, under other rules. |
| Always post a corrected receipt | The second of two acceptances would count. |
| Add the source to the conflict's stored operation | It would differ from the entry in history. |

Both tables are bounded by the open conflicts. `rejected_dispatches.rs` has the four regression tests, each of which failed first. The
model's transit check no longer skips the histories with a `not_found`; 30,000 fresh ones passed.
