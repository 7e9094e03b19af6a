# connectors3: a repeated stocktake import added the variance twice

A model tester found it on 2dee6307.

- **How it showed.** 40 instead of 70, flagged.
- **Cause.** Only the draft checked for an earlier import.
- **Fix.** `instance` has the row's counter of counts. The precheck refuses an undated count that missed one, and a dated one adds no variance again. Comparing the last count's time was rejected on paper: it would refuse every sheet soon after an import.
- **Tests.** `dated_counts.rs`: `the_second_save_of_one_form_is_refused`.
- **Cost and limits.** An `instance` of this release is stale on a node of 0.3.0.
