# ledger-15: A pruned device said that a conflict had no competitors

A model tester found it. After a snapshot, the answer was an empty 200.

**Cause.** `Pruned` ended the list, and dropped a whole step of 8,192 entries.

**Fix.** The search reads back to the oldest stored entry, and returns a cursor. A page with no item at that point is a 410 `pruned`.

**Test.** `crates/kumo-cli/tests/interface/derived_reads.rs`: `competitors_are_found_at_any_distance_or_reported_as_pruned`.

**Cost.** The device does not ask a hub for the rest.
