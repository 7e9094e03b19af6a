# K91: Fixes of the preview's hidden rows had lost their tests (T4, T7)

- **Found by:** A model, by reading the records of release 0.3.0.
- **How it showed:** The restored tests failed. A hub exported a backup before the rows were certified, and a node whose view had stopped answered 404 for a confirmed entry.
- **Cause:** The migration snapshot replaced an earlier design, and its refusal and tests were deleted with it.
- **Fix:** A hub's backup is `catching_up` until the rows are certified, except on a halted hub or with `--from-checkpoint`. A stopped view answers `catching_up` for an entry that it lacks.
- **Cost and limits:** A database that went from rules 1 to 2 has no backup until most hubs are upgraded. The replica's part of early-final-receipt still has no test.
- **Test:** `crates/kumo-cli/tests/interface/preview_tombstones.rs`: `a_hub_exports_no_backup_before_the_rows_are_certified`, `a_fast_forward_past_the_missing_rows_gives_the_outcome_of_the_hub_or_none`, `assert_waits_for_rows`
