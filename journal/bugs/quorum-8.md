# quorum-8: a hub of an outgrown plan cannot be replaced

- **Found by** a model tester, on real processes: on five upgraded hubs with the default plan of 4, the removal was confirmed
  and the replacement refused. It was a regression of [K1](k1.md).
- **Cause.** The replacement counted as growth past the plan.
- **Fix.** Without `planned_hubs`, a database may return to an earlier hub count, of which it still has a majority. The
  status suggests that count.
- **Tests.** `lost_disks::a_database_that_has_outgrown_its_plan_replaces_a_hub_and_adds_none`.
- **Cost.** Images from between the removal and the replacement have the old plan, like all others of such a database.
