# promises-3: a linked majority shows no leader for 37 s

- **Found by** a model tester, once, with three of four hubs linked and one of them behind a camp's uplink.
- **Symptom:** status showed no leader, and said "check their disks".
- **Cause:** the simulator gives the same status for 55 s if the majority needs a hub that must first download 520 kB at
  8 kB/s. A leader exists for most of that time. After 10 s without a checkpoint, a hub reports no quorum and no leader,
  so that entries spread unconfirmed. In each simulated run, confirmation resumed when the transfer ended. So
  the wait was the link's, and the advice was wrong. scale-1 may have lengthened the tester's run.
- **Fix:** the status names a download on a slow link as a possible cause.
- **Test:** `a_majority_on_slow_links_names_them_as_a_cause_and_confirms_after_the_transfer`.
- **Not changed:** the leader resigns about every 30 s meanwhile, and the hubs send up to twice the backlog. That costs
  only time.
