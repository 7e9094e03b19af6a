# K7: A merge could confirm the entries of a retired log twice

- **Found by:** A model, in the project's records of release 0.3.0.
- **How it showed:** The record called it untested. In a test, a hub that had forgotten a log confirmed its two entries again.
- **Cause:** `select_new_logs` took the length of an unknown log as 0.
- **Fix:** `choose-chain` refuses such a log until the hub has its history.
- **Test:** `a_hub_that_has_forgotten_a_log_does_not_confirm_its_entries_again`.
- **Cost:** A hub with a permanent gap in its history cannot merge a bundle with a log from before the gap.
- **No fix for the rest:** If no node and no backup has that history, the log's late entries stay on their device. An execution in which the lost checkpoints confirmed them, and one in which they did not, can leave equal rows and equal chain states.
