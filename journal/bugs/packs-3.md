# packs-3: a repaired checkpoint is reported damaged again after a restart

- **Found by** a model tester, on an offline device that had rebuilt the checkpoint from its WAL.
- **Cause:** each start replays the damaged segment until a later one exists, and ignored the backfilled copy.
- **Fix:** opening reads each checkpoint that the replay found damaged, and keeps only those that have no intact copy.
- **Test:** `a_refetched_last_pack_is_not_missing_after_a_restart`.
- **Cost:** one more read of each damaged checkpoint at a start.
