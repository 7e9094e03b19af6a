# embedding-3: appends to one row stop a hub

A model tester reached the abort of [storage-1](storage-1.md) with a custom application: 8,000 entries that each append
140 bytes to one row. Cause, fix and cost are the same. `entries_that_rewrite_a_large_row_take_bounded_memory` has this
case, with a row that grows in every entry.
