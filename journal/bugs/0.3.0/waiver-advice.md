# waiver-advice: The status advised a waiver that kept a destroyed index

- **Found by:** A model tester, as a lead from reading the code.
- **How it showed:** Between the confirmation of a waiver's placeholders and that of the kept entries, `--keep` included the placeholders. A second waiver replaces the first, so a late copy would be no conflict.
- **Cause:** The advice kept the whole stored prefix.
- **Fix:** It keeps only that part of the prefix which the confirmed waiver keeps.
- **Cost and limits:** None.
- **Test:** `the_status_never_advises_to_keep_an_index_that_is_waived`
