# quorum-7: history before a common gap was never copied

- **Found by:** A model tester, on real processes.
- **Symptom:** After a restore from a pruned device, each wiped hub stayed `recovering`, and three replacements lost the
  intact history before the gap.
- **Cause:** History was fetched only backwards from the end of the gap, which no node had.
- **Fix:** A hub or a candidate asks every other hub for its newest checkpoint before each gap. It copies from there
  only if all of them answer, all have its chain after the gap, and no two of their histories differ, its own included.
  A candidate no longer hides the history before a gap.
- **Test:** `a_wiped_hub_copies_the_history_before_a_gap_that_every_hub_has`,
  `each_replaced_hub_is_current_only_with_the_history_between_common_gaps` and
  `a_new_hub_serves_the_entries_around_a_gap_in_one_log`.
- **Cost:** Every hub must be linked and upgraded. This is agreement, and no proof: a prefix that every holder already
  serves wrongly is copied too.
- **Failed attempt:** The prefix was stored on its certificate. The same hubs sign an abandoned chain, so a wiped hub
  stored that of a restored hub. `a_wiped_hub_stores_no_history_from_a_hub_of_an_abandoned_chain` guards against it.
