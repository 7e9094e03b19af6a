# goods1: a reconcile booked its whole delta on the last count

A model tester found it on 2dee6307.

- **How it showed.** Daily reports had `adjusted` -100, -100 and +200 instead of 0.
- **Cause.** A reconcile had one delta per row.
- **Fix.** Under rules 6 it has a line with `counted_at` for each earlier count whose variance changes. The rules ignore those lines, and the index posts them.
- **Tests.** `reconciling_hubs.rs`: `a_reconcile_gives_each_count_the_variance_that_it_found`.
- **Cost and limits.** Up to 15 more lines per row. Earlier reconciles stay as they are. Counts whose timestamps contradict their order are not divided.
