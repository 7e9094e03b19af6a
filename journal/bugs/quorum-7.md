# quorum-7: history before a common gap is never copied

- **Found by** a model tester, on real processes: after a restore from a pruned device, each wiped hub stayed `recovering`,
  and three replacements lost the intact history before the gap.
- **Cause.** History was fetched only backwards from the end of the gap, which no node had.
- **Open.** A wiped hub stays `recovering` and tells the operator not to wipe another. The loss needs `trust-disk` on each.
- **Failed attempt.** A hub asked another for the range's prefix, and stored it on its certificate. The same hubs sign an
  abandoned chain, as in [backups-1](backups-1.md). On real processes, a wiped hub stored all seven checkpoints of a hub of
  such a chain. That needs no override by the operator, so it is worse, and the fetch was undone.
  It also often left the copied entries unreadable ([upgrades-5](upgrades-5.md)).
- **Rejected, from reading.** Skipping diverged peers: the comparison has no result for a position within the gap. Requiring
  that all hubs agree: all may have been restored from the abandoned chain. A fix needs a proof of ancestry that crosses a
  gap, and a checkpoint has only its parent's hash.
- **Tests.** `hub_changes::known_issue_a_wiped_hub_lacks_the_history_before_a_gap_that_every_hub_has` shows the bug.
  `backups::a_wiped_hub_stores_no_history_from_a_hub_of_an_abandoned_chain` fails with the attempt.
