# restore6: Hubs that had copied part of a backup confirmed over the rest

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** Two of three wiped hubs accepted `trust-disk` after a truncated import on the third.
- **Cause:** Only the importer knew that its import was unfinished.
- **Fix:** A hub that has lost data tells its linked hubs (method 29). While that link lasts, those that are not `current` refuse `trust-disk` and pre-votes, and their status names the importer.
- **Cost and limits:** One new request method, which release 0.3.0 ignores. A hub that is not linked to the importer is not told.
- **Test:** `crates/kumo-cli/tests/interface/known_losses.rs`: `hubs_that_have_copied_part_of_a_backup_wait_for_its_whole_import`
