# embedding-7: The stock card ignored a deleted import marker

A model tester found it. The stock had 80, and the card ended at 40.

**Cause.** The card skipped key-value operations, although corrections read import markers.

**Fix.** Every card takes the entries that change a marker other than for the following receipt. The card index has format 2 for that. See also `ledger-4.md`.

**Test.** `crates/kumo-cli/tests/interface/derived_reads.rs`: `a_card_follows_import_markers_that_other_entries_change`.

**Cost.** Hubs build the card index again once.
