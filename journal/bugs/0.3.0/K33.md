# K33: A device answered `pruned` within its last 100,000 entries

- **Found by:** A model tester, in the record of seed 243429 on 23ab9293.
- **How it showed:** Nine history reads failed. The tester judged them a false report, since the device's log showed a snapshot download. That run was not repeated.
- **Cause:** Another path gives the same symptom without a fast-forward. Pruning counted from the stored chain, and clients count from the view, which can trail it.
- **Fix:** Pruning counts from the shorter of the two.
- **Test:** `a_device_keeps_the_retained_entries_of_a_view_that_trails_its_chain`.
- **Cost:** A device keeps more history while its view lags.
- **Open:** `fault_tests/pruning/recent_history_is_pruned.py` shows the other path: a device that fast-forwards never receives the skipped checkpoints. Its 410 is
  true, and a hub has that history. Fetching 100,000 entries after each fast-forward is possible, and was not attempted: every device of a returning truck would
  download them, although it took the snapshot because that has fewer bytes.
