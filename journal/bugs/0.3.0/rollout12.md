# rollout12: a report did not name a tablet that an admin had moved

A model tester found it on 2dee6307.

- **How it showed.** `issued` was 0 of 30, with no warning before or after the merge.
- **Cause.** The report filtered by present rights, and ignored conflicts.
- **Fix.** It also names a writer that last reported the site, and has `open_conflict_count`.
- **Tests.** `report_gaps.rs`: `a_report_names_a_moved_device_and_then_its_conflict`.
- **Cost and limits.** Open: a removed member, and a moved one that never reported this site, are not named.
