# restore9: `recover takeover` without `--yes` migrated the directory

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** It said that nothing was changed, and release 0.2.0 then refused the directory.
- **Cause:** Listing the changes opens the storage, which raises the format version.
- **Fix:** Without `--yes`, the command refuses a directory that needs a migration.
- **Test:** `crates/kumo-cli/tests/interface/data_format.rs`: `a_takeover_without_confirmation_does_not_migrate_the_directory`
