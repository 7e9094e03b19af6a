# storage6: A partial import on a hub that the backup promotes later did not stop `trust-disk`

- **Found by:** A model tester.
- **How it showed:** The other hubs copied the prefix, and confirmed over the rest.
- **Cause:** Only a confirmer of the partial chain sent or was granted a notice.
- **Fix:** Any member without a quorum sends it. A hub that has lost data honours it, and passes it to the other hubs. `storage acknowledge-loss` makes a hub ignore devices, so a stolen key cannot block the operator.
- **Second fix:** An importer that the partial chain does not enrol is no member, and cannot send the notice. A hub that has lost data and has no quorum now takes a linked non-member with exactly its own checkpoint count for such an importer, and keeps that link.
- **Failed attempt:** Withholding the genesis record on that importer changed nothing, since the hubs had it without the importer. Withholding its checkpoints would let `trust-disk` start from an empty chain.
- **A regression of the second fix:** The [simulator](sweep.md) found that a non-member with a whole backup kept the hubs `recovering` too, and that their status advised `acknowledge-loss`.
- **Third fix:** A non-member reports the state of its import in a message of the link. The hub assumes an unfinished one until then, so a late message cannot start an election.
  On a non-member, as on a hub, a shorter bundle no longer replaces a failed import.
- **A regression of the third fix (recoveries3):** A model tester killed a new machine after its truncated import. Only a node that had lost data stored that state, so the next
  process reported a finished import, and the hubs confirmed over the backup. A non-member now stores it too, and also waits after a file that states no length.
  `fault_tests/backups/non_member_releases_truncated_backup.py` failed first. `a_crash_of_a_new_non_member_does_not_end_the_wait_for_its_truncated_backup` has the same case.
- **Cost and limits:** A non-member of release 0.3.0 sends no such message, and blocks `trust-disk` even after a whole import. So does a stranger that guesses the count. Stop it, or run `storage acknowledge-loss` on the hub that is linked to it.
- **Tests:** `fault_tests/backups/partial_import_on_later_hub_allows_trust_disk.py`, `partial_import_on_later_member_allows_trust_disk.py`.
  `wiped_hubs_resume_from_the_whole_backup_of_a_non_member` and `wiped_hubs_wait_for_the_rest_of_the_truncated_backup_of_a_non_member` failed before the third fix.
