# A first attempt counted again if it merged two periods after its retry

- **Found by:** A model tester, in [the large record](large-record.md).
- **How it showed:** A peer kept a wiped tablet's write with an issued key, and merged it two periods after the retry. Both counted, and the rows were flagged.
- **Cause:** The view had deleted the retry's block of sequence numbers. It only knew that the series had a late use.
- **The same kind:** A write that merged two periods after its `;supersede` write applied too, and no row was flagged.
- **Fix:** Under request version 2, a block never expires once a late use or a superseding write has changed it. The other writes of that backlog are no longer in doubt.
- **Cost:** One permanent row per such block of 1,024 numbers. It replaces the permanent row that each series with a late use had.
- **What remains:** In the opposite order, the first attempt's block expires before a retry from an offline node merges. Both count, and the rows are flagged. No view can foresee that retry,
  so it would have to keep every block, a row per 1,024 writes and per process start. The retry's node could search history and reverse it, as it does for a client's key. I did not build that search.
  `known_issue_a_retry_that_merges_two_periods_after_its_first_attempt_is_no_duplicate` shows it, and the promise check labels it `LATE_RETRY`.
- **Tests:** `request_version_2_recognizes_a_first_attempt_at_any_time_after_its_retry` and `a_superseded_write_is_rejected_at_any_time`. Both failed first.
