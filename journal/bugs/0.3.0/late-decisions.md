# A decision that merges two periods after an amendment uses the original quantity

- **Cause.** The view has collected the amended figures. Its rows are then the same as without the amendment, so no rule can tell the two histories apart. It flags the row.
- **Rejected option.** Keeping each amended entry's decision row: snapshots would grow with history, which the architecture rules out.
- **Rejected option.** A repair by the leader, as for a reversal. A replay drops all postings of a void entry, but the index has only the differences of amendments, and not their figures.
- **Open; no fix was built.** `known_issue_an_amendment_that_merges_two_periods_after_a_concurrent_one_uses_the_original_quantity`.
