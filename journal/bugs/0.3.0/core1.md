# core1: A device discarded the last copy of a waived write

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** In a database with retired logs, the copy never became a conflict.
- **Cause:** The log of the late copies had a random nonce, so its birth count was 0, and the node's own graph skipped it. The records were deleted regardless.
- **Fix:** The log gets the present birth count, and the records stay unless the graph has stored the entries.
- **Test:** `crates/kumo-sim/tests/scenarios/range_waivers.rs`: `a_neighbour_that_has_forgotten_retired_logs_saves_its_late_copies`
