# stress9: The preview of a conflict group had no size limit

A model tester found it on 2dee6307.

- **How it showed.** One group of 800 waybills made a page of 100 MiB.
- **Cause.** `other_changes` had an item for each line of each conflict.
- **Fix.** Either list of a preview ends at 10,000 items, and `omitted_change_count` counts the rest. The command and the console
  show that count.
- **Tests.** `crates/kumo-cli/tests/interface/derived_reads.rs`: `the_preview_of_a_large_group_counts_the_changes_that_it_omits`.
- **Cost and limits.** Open: the node still simulates the whole group, so a request's time and memory grow with the group's bytes.
  `conflict_group_page_is_unbounded.py --memory` is an expected failure.
- **Failed attempt.** Grouping in two passes, with no list per line, and dropping each transit row beyond the listed changes. For 200 and 800 waybills of
  1,000 lines, the peak grew by 15 and 22 MiB instead of 18 and 32, and the time stayed at 1.3 and 4.5 s (one run each). That is still linear, and
  wrong if a later conflict names a dropped shipment. Exact figures must execute every conflict. Reading the operations on demand was not tried.
- **Time.** The preview read each conflict's entry, and searched history again for each rejected receipt. It now takes the entry's time [from the view](scale2.md),
  and scans each step of history once. For a group of about 2,300 conflicts among 150,000 entries, a hub took 0.4 s instead of 1.4 s. A device that had pruned them took 1.8 s with
  its queries, instead of 0.2 s for a wrong preview. These are single runs of debug builds on a loaded machine. The 14 s of [the large record](large-record.md) were not reproduced. The memory is unchanged.
