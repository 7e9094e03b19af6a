# upgrades-4: two reboots stop confirmation while all hubs have a gap

- **Found by** a model tester, on real processes: with one of five hubs stopped, two rebooted hubs never voted again. It was a
  regression of [quorum-2](quorum-2.md).
- **Cause.** A rebooted hub voted only with complete history, and a common gap is exempt only once every hub has answered.
- **Fix.** A hub that starts with a gap and has not lost data votes without waiting for history, as after a restart. It shows
  `recovering` until its history is complete.
- **Test.** `hub_changes::rebooted_hubs_with_a_common_gap_vote_while_one_hub_is_stopped`.
- **Cost.** A restored image that already had a gap votes before its download ends.
