# disks8: cards kept the movements of lost checkpoints

A model tester found it on 2dee6307.

- **How it showed.** 1,510 lines instead of 10 after `trust-disk --accept-data-loss`.
- **Cause.** A run is identified by its positions alone.
- **Fix.** At its start, a node deletes the runs that end after its history.
- **Another chain that is no shorter.** A backup that is copied over a data directory leaves that directory's runs. An empty file therefore names the last indexed checkpoint, and a
  start deletes the whole index unless its history has that. The test is `a_hub_deletes_the_index_of_another_chain_that_is_shorter_than_its_own`. Damage to that checkpoint now costs a rebuild.
- **Tests.** `report_gaps.rs`: `a_hub_deletes_the_index_of_entries_that_its_history_lacks`.
- **Cost and limits.** A hub rebuilds an index of 0.3.0 at its upgrade. Site indexes are not checked.
