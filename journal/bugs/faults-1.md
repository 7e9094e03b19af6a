# faults-1: with a durable marker, a power loss looks like a restore

- **Found by** a model tester, on real processes: an intact, offline hub refused every read.
- **Cause.** The marker got each confirmed length before the history was synced, and its durable copy survived the power
  loss.
- **Fix.** It gets a length once that is durable, before the view shows it.
- **Tests.** `tests::confirmation::the_marker_has_only_a_durable_confirmed_length` (kumo-replica).
- **Cost.** None.
