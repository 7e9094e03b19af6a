# clerks7: After a wipe, daily counts stopped a protected row on every second day

- **Found by:** A model tester. It was a regression of [trucks6](trucks6.md) and [merges4](merges4.md).
- **How it showed:** No count had a variance, yet a wiped tablet's issue under a new client key flagged the row.
- **Cause:** A row stored only the variance of its last count, so any earlier count was taken to include a lost write.
- **Fix:** Under rules 6, a row remembers for 30 days that an earlier count had a variance, and the bit length of the largest shortage.
- **Cost:** Up to 2 bytes for such a row. A row with a real shortage is still flagged, for 8 days after a wipe. A retry is not flagged for a count that is over 30 days older than the row's last,
  or for one that another count replaced before rules 6.
- **Tests:** `an_earlier_count_flags_a_possible_retry_only_if_its_variance_may_include_it` and `a_row_remembers_the_variance_of_an_earlier_count_for_30_days`, which failed first, and
  `fault_tests/escrow/daily_count_after_wipe_stops_shares.py`.
- **The snapshot's budget.** Those bytes broke the test that limits the standard snapshot to 12 MB. At its scale, the stock rows grew from 44,781, 52,747 and 52,431 bytes
  at 4, 15 and 29 days to 49,386, 60,177 and 62,736, and no other table changed. The fix stays, since it also flags a retry that two periods used to hide, and
  **the limit is now 13 MB**. A denser encoding was not tried: the old limit left under 2 bits per row.
