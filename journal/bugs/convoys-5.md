# convoys-5: the retry of an interrupted group action is a 200 that closes nothing

- **Found by** a model tester. The fix of [inputs-6](inputs-6.md) had caused it.
- **Symptom:** after a kill between two writes, the retry had no receipts, and 25 of 45 conflicts stayed open.
- **Cause:** the first write closed the conflict that names the group, and nothing recorded that the action had begun.
- **Fix:** a resolution closes that conflict last, in an order that keeps the rest one group, so its retry completes it.
  The first write also has a key that is derived from the request's. A retry that finds only that key, and cannot
  continue, is a 409 with `possibly_saved`. That applies to a correction, and to a request with `instance`.
- **Rejected:** only moving the conflict to the end, since closing the conflicts that link it splits the group. Reordering
  corrections, since their order can change the previewed result.
- **Test:** `the_retry_of_an_interrupted_resolution_closes_the_remaining_conflicts`,
  `the_retry_of_an_interrupted_resolution_of_an_instance_reports_the_remaining_conflicts`,
  `a_partly_resolved_group_stays_one_group_with_its_named_conflict`. No test has a correction that exceeds one write.
- **Cost:** one more lookup for a group action with a key.
