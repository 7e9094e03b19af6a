# disasters-4: moving the unmerged bundle lifted the guard

- **Found by:** A model tester, on real processes.
- **Symptom:** A device guaranteed one reservation twice, and listed no problem.
- **Cause:** The guard of [manual-5](manual-5.md) applied only while the file existed.
- **Fix:** The guard and its problem last until the merge. To do without the writes, the operator deletes the file and
  runs `kumo storage acknowledge-loss --unmerged-writes` ([wipes-6](wipes-6.md)).
- **Test:** `a_node_saves_no_write_or_role_before_the_entries_that_it_had_shown` and
  `a_node_writes_again_once_the_loss_of_its_bundle_is_acknowledged`.
- **Cost:** One more command after a lost bundle.
