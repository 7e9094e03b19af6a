# Five smaller bugs of release 0.4.0

Models found them.

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| Workbooks with other part names were refused. `xl/Styles.xml` skipped the check for hidden zeros. | The check of the markup used fixed paths. | It follows the relationships, and compares names as `calamine` does, so both read the same part. | `parts_may_have_any_names_to_which_the_relationships_lead` |
| A lost tablet blocked the automatic raise of the rules. | It never reports a new release. | Reverted. The raise skipped a device with neither a contact nor a confirmed write in 30 days, but a hub that restarted with a fast clock then skipped a tablet that had written 10 s earlier. A raise cannot be undone, so absence must be counted in stored running time, as for [waivers](../../replication/waivers.md). | `clocks/fast_hub_clock_raises_rules` |
| A `clock.verify` had no evidence. | By reading: a write between the sample and that entry takes the evidence, which a log does not repeat within a day. | Such an entry always has it. | `a_clock_entry_has_evidence_although_the_previous_entry_had_the_same` |
| A full copy-on-write disk could end the process in `SpillBuffer`. | A write through a mapping gets a signal instead of an error. | The mapping is read-only, and a failed write to the file moves the content to the heap. No such file system was run. | `a_failed_write_to_existing_blocks_moves_the_content_to_the_heap` |
| **Accept** booked a remainder as lost with no warning. | | It asks, and names the form for parts. | `console.test.js` |

**Open: a bad sector under the spill file.** The evicted values exist nowhere else, so the entry must be executed again, which the restart does with a new file.
Doing so in the process needs a fallible read where the rules now borrow a slice. Without the file, the same entry needs unbounded memory ([K46](../0.3.0/K46.md)).
