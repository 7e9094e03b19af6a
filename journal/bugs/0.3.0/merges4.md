# merges4: After a wipe and a recount, a retry still subtracted counted goods

- **Found by:** A model tester, in the fix of [trucks6](trucks6.md).
- **How it showed:** A wiped tablet's client retried its lost writes after a count, and the row was wrong with no flag. That took a count after the tablet's
  return, or a tablet that booted 400 days behind.
- **Cause:** For a count after the return, only its net variance decided. An earlier count, or a lost receipt, hid the lost issue. The time of the return was
  stored before the hubs corrected the clock, so the 8 days seemed to be over.
- **Fix:** A count after the return is judged like an earlier one, unless it cleared a flag. If it did and found a variance, any inflow flags the row too.
  The node stores the time of its return again when a hub first agrees with its clock.
- **Cost:** For 8 days after a loss, undated writes under a client's key flag a row again after each routine count, unless that is the row's only recent count and has no variance.
  A flag stops a protected row until its recount. The 8 days restart once for a node that first compares its clock much later, such as an only hub that gets a second one.
- **Second fix:** A retry counted twice with no flag if it followed the recount of a flagged row, and an earlier count had absorbed its goods. The node sees the same entries
  and the same request if the write is new, so it now flags every such write on a row whose earlier count may include it ([clerks7](clerks7.md)). For 8 days, no recount then clears such a row for longer than
  the next undated write under a client's key. A completed outflow or a delivery stops a protected row each time.
- **What remains:** A claim of protected stock sets no flag after a recount without a variance. Flagging it would stop the row after every issue for 8 days. Its goods leave only after a response,
  so it counts twice only if the client repeats a request that was answered. `known_issue_a_retried_claim_whose_goods_have_left_counts_twice_after_a_recount` shows it.
- **Tests:** `a_retry_after_the_recount_of_a_flagged_row_flags_it_again`, `a_recount_without_a_variance_ends_the_flags_of_protected_claims`,
  `a_retry_flags_a_row_that_was_counted_again_after_the_loss`, `retries_that_cancel_in_a_variance_flag_their_row`, and
  `fault_tests/retries/retry_after_recount_repeats_issue.py`, also with `--recount` and `--slow-clock`. All failed first.
