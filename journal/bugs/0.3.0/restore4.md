# restore4: A restored hub overwrote the only newer backup

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** Restored hubs that reported lost data exported over `backup.kumo`, which had 60 later confirmed issues.
- **Cause:** `check_export` refused only if a linked peer was ahead, and the command never read the file that it replaced.
- **Fix:** A hub with the record `DataLoss` exports no backup, unless it is halted by a conflict, whose merge needs that bundle. The command compares the last readable checkpoint of the old file with the new bundle.
- **Failed attempt:** Refusing on halted hubs too broke the documented merge of two chains.
- **Cost and limits:** The export reads the old file once. It cannot compare the hashes if the new bundle starts after the old one ends, and it does not compare unconfirmed entries.
- **Test:** `crates/kumo-cli/tests/interface/known_losses.rs`: `no_export_replaces_a_backup_that_has_more`
