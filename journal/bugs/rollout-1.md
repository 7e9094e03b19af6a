# rollout-1: one resolve of a task conflict makes upgraded nodes refuse every row

- **Found by** a model tester, on real processes. The fix of [holders-1](holders-1.md) caused it.
- **Symptom:** an offline tablet, a new device and a restored hub answered 503 for all rows, although no entry had read a legacy row.
- **Cause:** every named conflict without a tombstone counted as a missing row. A conflict without goods never has one.
- **Fix:** that of [rollout-3](rollout-3.md). A read counts only if rules 1 closed the conflict, and it has goods.
- **Tests:** those of rollout-3, and `a_device_without_the_choice_shows_rows_after_two_decisions_of_a_task_conflict`.
- **Cost:** that of rollout-3.
