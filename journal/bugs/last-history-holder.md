# last-history-holder: the last holder of the history can be removed

- **Found by** a model's review of the causes; reproduced in the simulator.
- **Cause.** A removal asked nothing of the remaining hubs. They took no history from a removed one, and reported complete
  history despite known damage, so former hubs pruned.
- **Fix.** A removal or demotion needs the probe of [consensus-1](consensus-1.md) answered by a majority of the next set.
  Hubs fetch history from removed hubs, and report it as complete only without known damage.
- **Tests.** `hub_changes::a_hub_is_removed_only_once_most_remaining_hubs_store_the_history` and
  `a_hub_refetches_damaged_history_from_a_removed_hub` (simulator).
- **Cost.** Two more round trips. A removal that would leave no reachable majority is refused.
- **Limits.** A remaining hub on an earlier release answers without checking the count. Two admins' concurrent changes of the
  hubs exclude each other only from rules version 3 on.
