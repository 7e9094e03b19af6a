# stress9: The preview of a conflict group had no size limit

A model tester found it on 2dee6307.

- **How it showed.** One group of 800 waybills made a page of 100 MiB.
- **Cause.** `other_changes` had an item for each line of each conflict.
- **Fix.** Either list of a preview ends at 10,000 items, and `omitted_change_count` counts the rest. The command and the console
  show that count.
- **Tests.** `crates/kumo-cli/tests/interface/derived_reads.rs`: `the_preview_of_a_large_group_counts_the_changes_that_it_omits`.
- **Cost and limits.** Open: the node still simulates the whole group, so a request's time and memory grow with the group's bytes.
