# manual-11: a hub with a gap could not merge its writes after it moved

- **Found by:** A model tester, on real processes.
- **Symptom:** `choose-chain` refused a bundle with an enrolment, and asked for older history that no node had.
- **Cause:** The lost chain's members were known only if the hub stored the checkpoint at which the chains differ.
- **Fix:** They are also known from the end of a stored shared prefix, or from an entry that both chains confirmed, as
  in [manual-2](manual-2.md).
- **Test:** `a_hub_that_was_restored_from_a_pruned_device_merges_an_enrolment_after_it_moves`.
- **Cost:** None.
- **Limit:** A bundle that shares no entry with the chosen chain is still refused at a membership change.
