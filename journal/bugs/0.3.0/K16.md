# K16, D9: a reversal two periods after another decision undid the original quantity

A model tester found it on 2dee6307. The precheck of [history3](history3.md) refuses it, unless the reversal was written offline and merges late.

- **How it showed.** Issue 30 of 100, amend that to 3, and merge a concurrent reversal two periods later: 127, flagged. After a second reversal: 130.
- **Cause.** The decision's row expires.
- **Fix.** Under rules 6, an outdated reversal also asks for a reconcile. The leader's replay has every decision. A row without a count is replayed from 0.
- **Rejected option.** Keeping those rows for ever. At 28 writes per second and 1% of typos, the view would grow by 0.8 MB per day.
- **A late amendment** records the quantity that its writer saw. If that writer had seen the forgotten amendment, the rules now post the difference from that quantity.
  Issue 40, amend it to 4, and merge an amendment to 5 two periods later: the row had 131 instead of 95.
  `an_amendment_that_merges_two_periods_after_one_that_it_saw_posts_only_its_difference` failed first.
- **Open.** The row is wrong and flagged until the leader has reconciled it, which `known_issue_a_reversal_two_periods_after_an_amendment_undoes_the_original_figures_until_its_reconcile` shows.
  Transit, losses, an uncounted row with entries of rules 1 to 4, and a late amendment that had not seen the first stay wrong, with flagged rows. For the last, a row's postings do not show whether a decision
  on another line had kept the first amendment in the view.
  `known_issue_an_amendment_that_merges_two_periods_after_a_concurrent_one_uses_the_original_quantity` shows it.
- **Test.** `a_reversal_that_merges_two_periods_after_another_decision_is_reconciled`.
