# accepted-view: A restored hub refused reads again after a restart

- **Found by:** A model tester, as a lead from reading the code.
- **How it showed:** One hub of three served an imported backup, and answered `catching_up` after its next start.
- **Cause:** Only the process knew that the import had supplied its view.
- **Fix:** The record `Wa` says so until the next loss.
- **Cost and limits:** One record.
- **Test:** `a_restored_hub_of_three_serves_reads_only_from_a_bundle_that_reaches_its_chain`
