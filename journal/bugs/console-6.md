# console-6: The winner of a conflict was not shown

A model tester found it. It was over 200,000 entries back, or behind three nearer entries.

**Cause.** The search ended silently at its window, and the console ignored `next`. The search also skipped the newest entries of a step whose read ended at the size limit.

**Fix.** The search continues to the first match, and returns a cursor wherever it stops early. The console offers the older entries.

**Test.** `crates/kumo-cli/console/test/previews.test.js`, and `crates/kumo-cli/tests/interface/derived_reads.rs`: `competitors_are_found_at_any_distance_or_reported_as_pruned`.

**Cost.** A conflict without competitors scans all that its writer had not seen. The console caches the result for confirmed conflicts.
