# reversed-retry: a node reversed the only attempt that had counted

`kumo check --seed 1` found it in 1 of 14 runs on 5adaf211. Release 0.3.0 reverses no retry.

- **How it showed.** A movement that was saved with `precheck=false` was rejected without a conflict. After a loss of its key, its retry applied, and the node later reversed that retry as a repetition.
- **Cause.** A rejected entry has a row of decisions, which the search took for a closed conflict.
- **Fix.** Only an entry that its writer saw applied can have been a conflict.
- **Tests.** `a_retry_stays_applied_if_its_first_attempt_was_rejected_without_a_conflict`. No tester has tried the fix.
- **Cost.** None.
