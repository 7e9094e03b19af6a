# consensus-9: a wiped hub is `current` before it has history

- **Found by** a model tester, on real processes: replacing three disks one at a time left 370,000 confirmed entries on no
  node.
- **Cause.** Recovery needed only a fresh certificate, which a hub gets right after a fast-forward.
- **Fix.** Both ways to recover wait for complete history if the hub is `Lost`. A rebooted hub does not wait, or an old gap
  would stop every hub. A named process still signs, so the election of all hubs cannot deadlock. [K7](k7.md) has the exempt
  gaps.
- **Tests.** `hub_changes::a_wiped_hub_is_current_only_with_all_history` and
  `history_that_every_hub_lacks_delays_no_recovery` (simulator).
- **Cost.** A wiped hub is out for its whole download, so one more failure among three hubs stops confirmation meanwhile.
