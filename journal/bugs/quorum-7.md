# quorum-7: history before a common gap is never copied

- **Found by** a model tester, on real processes: after a restore from a pruned device, each wiped hub stayed `recovering`,
  and three replacements lost the intact history before the gap.
- **Cause.** History was fetched only backwards from the end of the gap, which no node had.
- **Fix.** A hub asks a hub that lacks the end for the range's prefix, up to a certificate, which authenticates it. The rest
  is then exempt as in [K7](k7.md).
- **Tests.** `hub_changes::a_wiped_hub_fetches_the_history_before_a_gap_that_every_hub_has`.
- **Cost.** `HistoryRequest` with swapped bounds has a meaning. Earlier releases read it as an empty range.
- **Limit.** From reading: checkpoints between two gaps that every hub has are still not copied.
