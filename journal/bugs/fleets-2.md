# fleets-2: a bundle without legacy rows outvotes the bundle that has them

- **Found by** a model tester, with three wiped hubs.
- **Symptom:** the hub that had imported the row kept refusing reads, and `acknowledge-loss --legacy-rows` there changed a confirmed outcome.
- **Cause:** exports were ranked by the number of hubs that reported them, which depends only on where the operator imported them.
- **Fix:** exports do not vote. One without any row is ignored, and the others are compared as in [fleets-3](fleets-3.md).
- **Test:** `exports_without_any_row_never_outvote_one_with_a_row`.
